package enrol

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A rotation ends every credential that its census lacks, and its plan cannot name those (R32). So the census is
// checked against a credential that is known to work, the caller's: before the rotation begins, and again before the
// list of those that go on is written. Until both checks pass, the old secret stays in force and nothing ends.

// errBlindNode is for a node of 0.8.0 whose registry has a record without a serial. It then lists no other.
var errBlindNode = vault.Errorf(vault.Unavailable,
	"a node of release 0.8.0 cannot list the credentials, so a new secret would end them all: upgrade every node first")

// TakeCensusFor is TakeCensus for one who plans or begins a rotation. It fails if the census lacks that caller.
func (s *Service) TakeCensusFor(ctx context.Context, ring *keyring.Ring, caller *vault.Identity) (*Census, error) {
	census, err := s.TakeCensus(ctx, ring)
	if err != nil || census.has(caller.Serial) {
		return census, err
	}
	// A credential from the secrets file has no record until shortly after its first call.
	if err := s.record(ctx, caller); err != nil {
		return nil, vault.NoEffect(err)
	}
	if census, err = s.TakeCensus(ctx, ring); err != nil || census.has(caller.Serial) {
		return census, err
	}
	return nil, vault.Errorf(vault.Failed,
		"the master secret stays: the list of credentials lacks even %q, and all that it lacks would end", caller.Name)
}

func (c *Census) has(serial string) bool { return c.all[serial] != nil }

// checkBeforeForce refuses a census that has lost sight of those whom a rotation was begun to spare.
// It passes any once the secret is in force, since no client is then let in until there is a list.
func (c *Census) checkBeforeForce(g *site.Generation) error {
	if !g.Changing() || len(g.Spared) == 0 || slices.ContainsFunc(g.Spared, c.has) {
		return nil
	}
	return vault.Errorf(vault.Unavailable,
		"the list of credentials lacks the one that began the change: it must connect again")
}
