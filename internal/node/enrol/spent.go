package enrol

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A token enrols once, even if both sites' logs go back to before it was spent (R16). So until it expires,
// each node of cell 0 keeps its record outside the data folder, and gives that to a log which has it as unspent.

const (
	spentAnnex = "spent"
	// restFactor keeps the scans of a large registry to a small share of one core, while a fleet enrols.
	restFactor = 10
)

// spentEvent says that an ordinary token is spent. It is no serial.
var spentEvent = []byte(runningMark)

// spentTokens is a node's copy, by serial.
type spentTokens struct {
	mu      sync.Mutex
	records map[string]*api.Credential
	grew    pace.Bell
}

func isSpentToken(r *api.Credential) bool {
	return r.TokenExpires != 0 && len(r.PublicKey) > 0 && r.Recovery == nil
}

func errSpent(name string) error {
	return vault.Errorf(vault.Denied, "the token for %q has already been used", name)
}

func newSpentTokens(kept *Kept) *spentTokens {
	t := &spentTokens{records: map[string]*api.Credential{}, grew: pace.NewBell()}
	for _, r := range kept.Credentials {
		t.records[r.Serial] = r
	}
	return t
}

// check refuses a second key for a token, which the log may not know to be spent yet.
func (t *spentTokens) check(command *Command) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range command.Credentials {
		if kept := t.records[r.Serial]; kept != nil && !command.Copied && isSpentToken(r) && !bytes.Equal(kept.PublicKey, r.PublicKey) {
			return errSpent(r.Name)
		}
	}
	return nil
}

// update adds the log's records, drops those that expired before a date, and returns the rest.
func (t *spentTokens) update(logged []*api.Credential, date int64) (all []*api.Credential, changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range logged {
		if t.records[r.Serial] == nil && r.TokenExpires >= date {
			t.records[r.Serial], changed = r, true
		}
	}
	before := len(t.records)
	maps.DeleteFunc(t.records, func(_ string, r *api.Credential) bool { return r.TokenExpires < date })
	return slices.Collect(maps.Values(t.records)), changed || len(t.records) < before
}

// KeepSpent keeps this node's copy of the spent tokens and the log level with each other, until ctx ends.
func (s *Service) KeepSpent(ctx context.Context) {
	if s.config.Peers.Self().CellID() != registryCell || s.config.Mark == nil {
		return
	}
	for unsaved := false; ; {
		began := time.Now()
		// Neither a fast clock nor a date that has run ahead of the clocks ends a record.
		all, changed := s.spent.update(s.loggedSpent(), min(s.config.Clock.Now().Unix(), s.config.Peers.Map().GetCredentials().GetDate()))
		rest := restFactor * time.Since(began)
		if unsaved = unsaved || changed; unsaved {
			err := s.writeAnnex(spentAnnex, &Kept{Credentials: all})
			if unsaved = err != nil; unsaved && changed {
				s.config.Logger.Warn("the copy of the spent tokens is out of date", "error", err)
			}
		}
		if !untilDone(ctx, func(ctx context.Context) error { return s.mergeAhead(ctx, slices.Clone(all)) }) || !pace.Sleep(ctx, rest) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.spent.grew:
		case <-retryIf(unsaved):
		}
	}
}

func (s *Service) loggedSpent() (spent []*api.Credential) {
	state, release := s.config.Log.Snapshot()
	defer release()
	for _, value := range state.Scan(recordKey(""), runningKey("")) {
		if r := new(api.Credential); decode(value, r) == nil && isSpentToken(r) {
			spent = append(spent, r)
		}
	}
	return spent
}
