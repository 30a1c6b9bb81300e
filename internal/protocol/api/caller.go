package api

import "github.com/lockvault/lockvault/internal/base/vault"

// CallerOf returns what another node needs to tell whether a credential is still in force.
func CallerOf(id *vault.Identity) *Caller {
	return &Caller{Name: id.Name, Serial: id.Serial, Made: id.Made, Expires: id.Expires, ActsAlone: id.ActsAlone()}
}

// Identity returns the caller's, without its roles.
func (c *Caller) Identity() *vault.Identity {
	return &vault.Identity{Name: c.Name, Serial: c.Serial, Made: c.Made, Expires: c.Expires}
}
