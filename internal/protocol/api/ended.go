package api

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Ending is why the cluster no longer takes a credential. A refusal has only its kind and its text, so these words never change.
type Ending string

// The ways in which a credential ends.
const (
	HasBeenRevoked Ending = "has been revoked"
	IsSuspended    Ending = "is suspended, since one site has revoked it"
	HasExpired     Ending = "has expired: enrol again"
)

// Refuse returns what a node answers to the credential of that name.
func (e Ending) Refuse(name string) error {
	return vault.Errorf(vault.Denied, "the credential for %q %s", name, e)
}

// HasEnded tells such a refusal from the others of its kind, such as that of a stranger at a node's address.
func HasEnded(err error) bool {
	says := func(e Ending) bool { return strings.HasSuffix(err.Error(), string(e)) }
	return vault.KindOf(err) == vault.Denied && slices.ContainsFunc([]Ending{HasBeenRevoked, IsSuspended, HasExpired}, says)
}
