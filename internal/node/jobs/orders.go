package jobs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// ordersLast is how long a node answers agents from what it has read, so that a fleet costs its log one read a second.
const ordersLast = time.Second

// orders is a node's copy of the records.
type orders struct {
	mu     sync.Mutex
	read   time.Time
	digest uint64
	jobs   []*api.Job
	runs   map[string][]byte // by source
}

func (s *service) checkIn(ctx context.Context, from *vault.Identity, machine *api.Machine) (*api.Orders, error) {
	if err := checkMachine(machine); err != nil {
		return nil, err
	}
	if !from.Owns(machine.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not act for source %q", machine.Source)
	}
	o := &s.orders
	if err := o.refresh(ctx, s.Store); err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := &api.Orders{Jobs: jobsOf(machine.Source, o.jobs), Run: o.runs[machine.Source]}
	reply.Pause = int64(s.roster.note(machine, reply.Jobs))
	return reply, nil
}

func (o *orders) refresh(ctx context.Context, store *recordstore.Store) error {
	o.mu.Lock()
	asked, fresh := time.Now(), time.Since(o.read) < ordersLast
	o.mu.Unlock()
	if fresh {
		return nil
	}
	return store.Read(ctx, func(state rsm.Reader) error {
		o.mu.Lock()
		defer o.mu.Unlock()
		if !asked.Before(o.read) {
			o.read = asked
			o.load(state)
		}
		return nil
	})
}

func (o *orders) load(state rsm.Reader) {
	digest := records.VectorOf(state).Only(func(k record.Kind) bool { return k == record.Job || k == record.JobRun }).Digest()
	if digest == o.digest {
		return
	}
	o.digest, o.jobs, o.runs = digest, jobsIn(records.List(state, record.Job, nil)), map[string][]byte{}
	for r := range records.List(state, record.JobRun, nil) {
		o.runs[string(r.Key)] = slices.Concat(r.Values()...)
	}
}
