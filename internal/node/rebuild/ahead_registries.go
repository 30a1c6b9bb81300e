package rebuild

import (
	"bytes"
	"context"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// takeUpRegistries merges in the cases, credentials and void changes that only the twin has. Unlike backups, they need no new life.
func (s *Service) takeUpRegistries(ctx context.Context) error {
	if s.Peers.Self().Cell != 0 {
		return nil
	}
	from := &twinReader{at: s.twin(), calls: &quorumCalls}
	for machine, apply := range map[rsm.Machine]rsm.Apply{rsm.Escrow: escrow.Apply, rsm.Cases: cases.Apply, rsm.Enrol: enrol.Apply} {
		if err := s.readRegistry(ctx, from, machine, func(commands [][]byte) error {
			for _, command := range commands {
				if !view(s, func(r rsm.Reader) bool { return s.wouldChange(r, apply, command) }) {
					continue
				}
				if err := s.merge(ctx, machine, [][]byte{command}); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) wouldChange(r rsm.Reader, apply rsm.Apply, command []byte) bool {
	trial := &trialStore{Reader: r}
	_, err := apply(trial, &rsm.Entry{Site: s.Peers.Self().SiteID(), Emit: func([]byte) {}}, command)
	return err == nil && trial.changed
}

// trialStore drops all writes, and notes whether any would have changed the state.
type trialStore struct {
	rsm.Reader
	changed bool
}

func (t *trialStore) Set(key, value []byte) { t.changed = t.changed || !bytes.Equal(t.Get(key), value) }

func (t *trialStore) Delete(key []byte) { t.changed = t.changed || t.Get(key) != nil }
