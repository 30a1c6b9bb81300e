package node

import (
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const fetchMap = "settings.fetch"

// admit runs before every call.
func (n *node) admit(from *vault.Identity, method string) error {
	stage, roll := n.rebuild.Stage(), n.roll.Load()
	switch {
	case method == fetchMap:
		return nil // this is how the retired hear of it
	case roll.retiresSelf:
		return vault.Rekind(vault.Unavailable, n.errRetired())
	case roll.retires(from) && method != rebuild.EndedMethod:
		return vault.Errorf(vault.Unavailable, "%s has been replaced or removed", from.Name)
	case n.cutOff(method):
		return vault.Errorf(vault.Unavailable, "%s has no leader, and cannot reach most of its cell", n.config.Self().Name)
	case n.turnsAway(from, method):
		return vault.Errorf(vault.Unavailable, "%s has stepped aside, since it is slow", n.config.Self().Name)
	case strings.HasPrefix(method, "upload.") && n.peers.Map().Cells[n.peers.Self().Cell].Joining:
		return vault.Errorf(vault.Unavailable, "%s is not in a catalog cell", n.config.Self().Name)
	case stage >= rebuild.Stage_OPEN || n.answeredEarly(method):
		return nil
	case stage < rebuild.Stage_READING:
		return vault.Errorf(vault.Unavailable, "%s is catching up with its cell", n.config.Self().Name)
	case from.Has(vault.RoleNode) && from.Site != n.peers.Self().SiteID():
		return vault.Errorf(vault.Unavailable, "%s has yet to catch up with this site", n.config.Self().Name)
	}
	return nil
}

// answeredEarly reports whether a method is safe on a node whose disk may be out of date.
func (n *node) answeredEarly(method string) bool {
	family, _, _ := strings.Cut(method, ".")
	return family == "cell" || family == "peers" || family == "status" || family == rebuild.HearsayFamily ||
		family == "rebuild" && n.rebuild.Joined()
}

// cutOff reports whether a call would only wait for a leader that this node cannot come to have.
// Refused at once, its client has its patience left for the nodes that can serve.
func (n *node) cutOff(method string) bool {
	if leader, _ := n.cell.Leader(); leader != 0 {
		return false
	}
	if !api.Restores(method) && method != api.List.Name && method != api.Begin.Name && method != api.Hello.Name {
		return false
	}
	voters, silent := n.cell.Voters(), 0
	for _, id := range voters {
		if !n.peers.Alive(id) {
			silent++
		}
	}
	return silent > (len(voters)-1)/2
}
