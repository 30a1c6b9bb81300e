package settings

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// A change that the first site logged, and lost with its disks, must not act when they return: its client has
// found it undone (R18). The second site has a deposit of it, which names its step. A later map makes that step void.

func stepOf(d *escrow.Deposit) *site.Step {
	step := new(site.Step)
	_ = step.UnmarshalVT(d.Name) // lodge wrote it
	return step
}

func stepsOf(deposits []*escrow.Deposit) (steps []*site.Step) {
	for _, d := range deposits {
		if rsm.Machine(d.Machine) == rsm.Settings {
			steps = append(steps, stepOf(d))
		}
	}
	return steps
}

// Made reports whether this node's map has a deposit's change, or another that took its place in the same life.
func (s *Service) Made(d *escrow.Deposit) bool { return lineageOf(s.Map()).Has(stepOf(d)) }

// Void logs, in the first site's cell 0, that the deposits' changes never act unless its map has them already.
// It returns the command that has the second site log the same, or nil if none of them is for the map.
func (s *Service) Void(ctx context.Context, deposits []*escrow.Deposit) ([]byte, error) {
	steps := stepsOf(deposits)
	if len(steps) == 0 {
		return nil, nil
	}
	if _, err := s.servePropose(ctx, nil, &Command{Map: s.Map()}); err != nil {
		return nil, err
	}
	base, err := s.readLog()
	if err != nil {
		return nil, err
	}
	if next := base.CloneVT(); len(unknown(base, steps)) > 0 {
		var life uint64
		s.config.Log.View(func(r rsm.Reader) { life = requests.Token(r) })
		overtake(base, next, life, steps)
		if outcome, err := s.servePropose(ctx, nil, &Command{Map: next, Base: base.Version, Nonce: next.Change}); err != nil {
			return nil, err
		} else if outcome.Conflict {
			return nil, vault.Errorf(vault.Busy, "the settings are being changed by others")
		}
		base = next
	}
	if err := s.use(base); err != nil {
		return nil, err
	}
	return (&Command{Map: s.Map()}).encode()
}

func unknown(m *site.Map, steps []*site.Step) []*site.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(step *site.Step) bool { return knows(lineageOf(m), step) })
}

// overtake makes next follow base, past the version and the revisions of a change that may have been lost.
func overtake(base, next *site.Map, life uint64, lodged []*site.Step) {
	lost := unknown(base, lodged)
	follow(base, next, &site.Step{Life: life, Version: max(base.Version+1, latest(lost).GetVersion()) + 1}, lost)
	if next.Change, next.HoldsRevision = rand.Uint64(), next.HoldsRevision+2; next.Policies != nil {
		next.Policies.Revision += 2
	}
}
