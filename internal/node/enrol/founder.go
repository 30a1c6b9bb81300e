package enrol

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The first administrator's is the one credential from the secrets file that is expected: its use raises no warning,
// and what it has issued outlasts the first rotation. Whoever has a copy of the file can make one of the same name.

// founderAmong returns the first administrator's record, or nil. holder is what "init" has noted of that credential.
// A cluster from before level 5 has no such note, and takes the first of that name and role that it has met.
func founderAmong(records []*api.Credential, holder []byte) (founder *api.Credential) {
	for _, r := range records {
		if holder != nil && slices.ContainsFunc(r.Holders, func(h []byte) bool { return bytes.Equal(h, holder) }) {
			return r
		}
		if holder == nil && isFounderLike(r) && (founder == nil || r.Met < founder.Met) {
			founder = r
		}
	}
	return founder
}

// isFounderLike reports whether a credential is from the secrets file, and like the one that "init" makes.
func isFounderLike(r *api.Credential) bool {
	early := r.Created == 0 && len(r.Holders) == 0 // up to 0.5.0 nobody noted when it was met
	return (r.Met != 0 || early) && r.Name == "admin" && vault.Roles(r.Roles) == vault.RoleAdmin
}
