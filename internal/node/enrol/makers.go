package enrol

import (
	"bytes"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Whoever made an administrator's credential may have kept it, and so is no second person for its requests (R29).
// A record lists its makers. Where that list is missing or stops short, the audit trail says who issued the credential:
// releases up to 0.5.0 kept no list, an approved officer has none, and old disks may have lost a record.

// Makers returns those who made a caller's credential, directly or through others, and whether those are known to be all.
func (*People) Makers(state rsm.Reader, caller *api.Caller) (names []string, known bool) {
	own := recordIn(state, caller.GetSerial())
	switch {
	case own == nil:
		return nil, caller.GetMade() == 0
	case !isAdmin(own):
		return own.Makers, true
	}
	known = true
	seen := map[string]bool{own.Serial: true}
	for chain := []*api.Credential{own}; len(chain) > 0; chain = chain[1:] {
		makers, found := makersOf(state, chain[0])
		known = known && found
		for _, name := range makers {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
			for _, behind := range adminsBehind(state, chain[0], name) {
				if !seen[behind.Serial] {
					chain, seen[behind.Serial] = append(chain, behind), true
				}
			}
		}
	}
	return names, known
}

func isAdmin(r *api.Credential) bool { return vault.Roles(r.Roles)&vault.RoleAdmin != 0 }

// makersOf returns a record's own list, or else its issuer. A credential from the secrets file has no maker.
func makersOf(state rsm.Reader, r *api.Credential) (makers []string, found bool) {
	if fromSecrets := r.Created == 0 && (r.Met != 0 || r.Made == 0); fromSecrets || len(r.Makers) > 0 {
		return r.Makers, true
	}
	for origin := range vault.Site(vault.Sites) {
		for entry := range catalog.Trail(state, origin, 0) {
			event := new(catalog.Event)
			if bytes.Contains(entry, []byte(r.Serial)) && event.UnmarshalVT(entry) == nil && issues(event, r) {
				return []string{event.By}, true
			}
		}
	}
	return nil, false
}

func issues(event *catalog.Event, r *api.Credential) bool {
	return (event.Action == issueAction || event.Action == inviteAction) && strings.HasPrefix(event.Detail, nameAndSerial(r))
}

// adminsBehind returns the credentials with which a maker may have made a record, if their own makers may be missing from its list.
func adminsBehind(state rsm.Reader, made *api.Credential, maker string) []*api.Credential {
	return scan(state, func(r *api.Credential) bool {
		return r.Name == maker && isAdmin(r) && (len(made.Makers) == 0 || len(r.Makers) == 0)
	})
}
