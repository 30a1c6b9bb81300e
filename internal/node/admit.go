package node

import (
	"strings"

	"github.com/lockvault/lockvault/internal/rebuild"
	"github.com/lockvault/lockvault/internal/vault"
)

// admit runs before every call.
func (n *node) admit(from *vault.Identity, method string) error {
	stage := n.rebuild.Stage()
	switch {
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
	return family == "cell" || family == "peers" || family == "status" || method == "settings.fetch" ||
		family == "rebuild" && n.rebuild.Joined()
}
