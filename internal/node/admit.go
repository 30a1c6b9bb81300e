package node

import (
	"strings"

	"github.com/lockvault/lockvault/internal/vault"
)

// admit runs before every call.
func (n *node) admit(_ *vault.Identity, method string) error {
	if !n.ready.Load() && !answeredEarly(method) {
		return vault.Errorf(vault.Unavailable, "%s is catching up with its cell", n.config.Self().Name)
	}
	return nil
}

// answeredEarly reports whether a method is safe on a node whose disk may be out of date.
func answeredEarly(method string) bool {
	family, _, _ := strings.Cut(method, ".")
	return family == "cell" || family == "peers" || family == "status"
}
