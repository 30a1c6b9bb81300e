package sim

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// ctx is for the product's code. It never ends: each simulated call has a timeout of its own.
var ctx = context.Background()

// replica is a task's rsm.Log, as far as the product's code that runs here uses one.
type replica struct {
	rsm.Log
	t *task
	// old, if set, is what it shows until its first barrier.
	old rsm.Reader
}

func (r *replica) Propose(_ context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	return r.t.proposeRaw(machine, command)
}

func (r *replica) Barrier(context.Context) error {
	r.old = nil
	return r.t.barrier()
}

func (r *replica) Snapshot() (rsm.Reader, func()) {
	if r.old != nil {
		return r.old, func() {}
	}
	return r.t.view(), func() {}
}

func (r *replica) View(read func(rsm.Reader)) {
	state, _ := r.Snapshot()
	read(state)
}

func (r *replica) Applied() uint64 { return r.t.node.index }

// steps returns the product's driver of uploads, on this task's node.
func (t *task) steps() *twin.Steps {
	return &twin.Steps{
		Log: &replica{t: t}, Site: t.node.cell.site, Nonce: t.random.Uint64, PartBytes: t.partBytes, RelayAndSettle: t.relayAndSettle, Fetch: t.fetched,
		Relay: func(_ context.Context, commands ...*catalog.Command) ([]byte, error) { return t.relay(commands...) },
		Conclude: func(_ context.Context, id vault.BackupID) error {
			if err := t.decide(id, catalog.FirstSequence, false); t.Bug != EarlyAck {
				return err
			}
			return nil
		},
	}
}
