package cases

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The first site keeps each change to a case until its leader has seen the second log it.
// So a change reaches both, whatever becomes of the node that began it.

const (
	// forwardGap leaves a change to its own node first.
	forwardGap = 2 * time.Second
	restFor    = time.Minute
)

var outboxPrefix = []byte{byte(rsm.Cases), 'o'}

func outboxKey(digest []byte) []byte { return slices.Concat(outboxPrefix, digest) }

// keepForTwin takes a case as it is stored, and the backups and names that a change has added.
func keepForTwin(store rsm.Writer, at *rsm.Entry, merged, sent *api.Case) {
	merged.Backups, merged.SealedNames = sent.Backups, sent.SealedNames
	raw, _ := encode(merged) // no field can fail
	digest := sha256.Sum256(raw)
	store.Set(outboxKey(digest[:]), raw)
	at.Emit(digest[:])
}

func (s *service) forwardAsLeader() {
	tasks := &rsm.Tasks{Logger: s.Logger, LongestSleep: restFor}
	s.Log.Watch(rsm.Cases, tasks.Notice)
	s.Log.Lead(func(ctx context.Context, _ uint64) {
		tasks.Run(ctx, rsm.Task{Name: "copy cases to the other site", WakesOn: func([]byte) bool { return true }, Gap: rsm.Every(forwardGap), Run: s.forward})
	})
}

func (s *service) forward(ctx context.Context) (time.Duration, error) {
	state, release := s.Log.Snapshot()
	defer release()
	for key, raw := range rsm.ScanPrefix(state, outboxPrefix) {
		if err := s.forwardOne(ctx, slices.Clone(key[len(outboxPrefix):]), raw); err != nil {
			return 0, err
		}
	}
	return restFor, nil
}

func (s *service) forwardOne(ctx context.Context, digest, raw []byte) error {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	change, err := decode(raw)
	if err != nil {
		return err
	}
	theirs, err := mergeCall.Call(ctx, site.Twin(s.Peers), &Command{Case: change})
	if err != nil {
		return err
	}
	command, err := (&Command{Forwarded: digest, Case: theirs, Copied: true}).encode()
	if err == nil {
		_, err = s.Log.Propose(ctx, rsm.Cases, command)
	}
	return err
}
