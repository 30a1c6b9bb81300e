package health

import "github.com/lockvault/lockvault/internal/protocol/api"

// MasterSecret is how far the last change of the master secret has come.
type MasterSecret struct {
	// Generation counts the changes.
	Generation int `json:"generation"`
	// InForce says that earlier secrets open no door, and Complete that they open no disk either.
	InForce  bool `json:"in_force"`
	Complete bool `json:"complete"`
}

// masterSecret returns nil if the secret has never been changed.
func masterSecret(reply *api.StatusReply) *MasterSecret {
	if reply.SecretGeneration == 0 {
		return nil
	}
	return &MasterSecret{int(reply.SecretGeneration), reply.SecretInForce, reply.SecretComplete}
}

func (s *MasterSecret) warnings() []string {
	switch {
	case s == nil || s.Complete:
		return nil
	case s.InForce:
		return []string{"the master secret is being changed: the old one opens no door, and still opens the disks until every key is wrapped anew"}
	}
	return []string{"the master secret is being changed, which needs every cell of both sites: the old one still makes credentials and opens the disks"}
}
