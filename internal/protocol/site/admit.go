package site

import "github.com/lockvault/lockvault/internal/base/vault"

// Admit refuses a client's credential that is revoked, or expired by the cluster's date.
func (c *Credentials) Admit(id *vault.Identity) error {
	if c.Revokes(id.Name, id.Serial, id.Made) {
		return ErrRevoked(id)
	}
	if id.Expires != 0 && id.Expires < c.GetDate() {
		return vault.Errorf(vault.Denied, "the credential for %q has expired: enrol again", id.Name)
	}
	return nil
}

// Revokes reports whether a credential is revoked, by its name or by its serial.
func (c *Credentials) Revokes(name, serial string, made int64) bool {
	return made < c.LeastMade(name) || c.RevocationOf(serial) != nil
}

// ErrRevoked is the error for a credential that is.
func ErrRevoked(id *vault.Identity) error {
	return vault.Errorf(vault.Denied, "the credential for %q has been revoked", id.Name)
}
