package status

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// The result of the last rehearsal of a recovery is kept in cell 0 of the site that it read.
// The log's order decides which is last, so a wrong clock cannot pin one. From level 4 on, it carries the
// earlier failures that it does not replace.

const (
	// rehearsalVersion is the first byte of the stored result.
	rehearsalVersion = 1
	// maxRehearsalBytes bounds a result, which every status carries.
	maxRehearsalBytes = 2 << 10
	// maxStanding bounds the earlier failures that a result carries. Those with the fewest sources give way.
	maxStanding = 16
)

var lastKey = []byte{byte(rsm.Rehearse), 'l'}

// ApplyRehearsal is the rsm.Apply of rehearsals. A command is an api.Rehearsal.
func ApplyRehearsal(store rsm.Writer, at *rsm.Entry, command []byte) ([]byte, error) {
	result, before := new(api.Rehearsal), last(store)
	if result.UnmarshalVT(command) == nil && result.Follows != 0 && rank(before) >= result.Follows {
		follow(result, before) // another was logged since its node looked
		var err error
		if command, err = result.MarshalVT(); err != nil {
			return nil, err
		}
	}
	store.Set(lastKey, append([]byte{rehearsalVersion}, command...))
	at.Emit(lastKey)
	return nil, nil
}

// follow makes result the successor of a site's last one, which may be nil.
func follow(result, before *api.Rehearsal) {
	result.Follows, result.Standing = rank(before)+1, nil
	result.Number = max(result.Finished, result.Follows)
	for _, failure := range before.Failures() {
		if !replaces(result, failure) {
			failure = failure.CloneVT()
			failure.Standing = nil
			result.Standing = append(result.Standing, failure)
		}
	}
	if len(result.Standing) > maxStanding {
		smallest := slices.MinFunc(result.Standing, func(a, b *api.Rehearsal) int { return cmp.Compare(a.Sources, b.Sources) })
		result.Standing = slices.DeleteFunc(result.Standing, func(r *api.Rehearsal) bool { return r == smallest })
	}
}

// replaces reports whether result is a new try at the plan that failed. A plan may lose sources, above all
// those that could not be read. But a file of the same name with under half as many is another plan.
func replaces(result, failure *api.Rehearsal) bool {
	read := int64(failure.Sources) - int64(failure.Failed)
	return result.Plan == failure.Plan && 2*int64(result.Sources) >= read
}

func last(r rsm.Reader) *api.Rehearsal {
	raw, result := r.Get(lastKey), new(api.Rehearsal)
	if len(raw) == 0 || raw[0] != rehearsalVersion || result.UnmarshalVT(raw[1:]) != nil {
		return nil
	}
	return result
}

// RehearsalConfig is what Rehearsals needs.
type RehearsalConfig struct {
	Peers site.Peers
	// Server is for calls from nodes, and Clients for the others.
	Server, Clients wire.Registrar
	Log             rsm.Log
	Clock           *clock.Wall
	Logger          *slog.Logger
	// Mark, which may be nil, is in the node's state folder.
	Mark *highwater.Mark
}

// Rehearsals takes results, and tells the last.
type Rehearsals struct {
	config  RehearsalConfig
	changed pace.Bell

	mu     pace.Lock
	copies *api.Rehearsals // replaced, never changed
}

// NewRehearsals registers the calls.
func NewRehearsals(config RehearsalConfig) *Rehearsals {
	r := &Rehearsals{config: config, changed: pace.NewBell()}
	r.loadCopies()
	api.RecordRehearsal.Handle(config.Clients, r.serveRecord)
	swapRehearsals.Handle(config.Server, r.serveSwap)
	config.Log.Watch(rsm.Rehearse, func([]byte) { r.changed.Ring() })
	return r
}

func (r *Rehearsals) serveRecord(ctx context.Context, from *vault.Identity, result *api.Rehearsal) (*api.Empty, error) {
	if result.SizeVT() > maxRehearsalBytes {
		return nil, vault.Errorf(vault.Invalid, "a rehearsal's result has %d bytes at most", maxRehearsalBytes)
	}
	if err := r.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	result.Finished, result.By = r.config.Clock.Now().UnixMilli(), from.Name
	follow(result, later(r.logged(), r.known().Own))
	if r.config.Peers.Map().Level() < vault.LineLevel {
		result.Follows, result.Standing = 0, nil
	}
	command, err := result.MarshalVT()
	if err == nil {
		_, err = r.config.Log.Propose(ctx, rsm.Rehearse, command)
	}
	return new(api.Empty), err
}

func (r *Rehearsals) logged() (result *api.Rehearsal) {
	r.config.Log.View(func(state rsm.Reader) { result = last(state) })
	return result
}

// Report adds the last result to a leader's report. A site that has lost its log has yet to show that it would pass.
func (r *Rehearsals) Report(report *api.NodeReport) {
	if report.Cell == nil {
		return
	}
	logged := r.logged()
	if result := later(logged, r.known().Own); logged != nil || len(result.Failures()) > 0 {
		report.Cell.Rehearsal = result
	}
}
