package reshape

import (
	"crypto/hmac"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// admit lists the keys of a request's new nodes, whose configs no root key can sign (R32). An administrator's role is
// not enough for that, since a node can read every backup: the request must come from a holder of the master secret.
func admit(m *site.Map, request *api.ReshapeRequest, ring *keyring.Ring) error {
	if len(request.Admissions) == 0 {
		return nil
	}
	isFor := func(a *site.Admission, n *site.Node) bool { return a.GetNode() == n.Id }
	if !slices.EqualFunc(request.Admissions, request.Add, isFor) {
		return invalid("a change admits the keys of all its new nodes, and of no others")
	}
	g := m.Generation()
	if g == nil || int(g.Number) >= len(ring.All) ||
		!hmac.Equal(request.Proof, ring.All[g.Number].Vouch(request.Admissions)) {
		return invalid("the new nodes' keys do not come from the cluster's present master secret")
	}
	m.Credentials.Generation = g.Admitting(request.Admissions)
	return nil
}
