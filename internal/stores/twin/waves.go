package twin

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An erasure takes a dozen steps, and each step is shared by all that reach it together. So changes set out
// in waves, each a batch.Cohort, and a call to the twin answers a whole wave at once. A lone change waits for nobody.

// waveLinger is about the time in which all of a wave reach their next step.
const waveLinger = 10 * time.Millisecond

// A wave follows the one ahead when that is halfway, going by how long the last one took. So a change waits for a
// quarter of a wave on average, and only two waves' fixed costs are paid at once.
const wavesAtOnce = 2

// These bound that gap, since the last wave may have been a quick refusal, or have waited for a restore.
const (
	leastWaveGap   = 50 * time.Millisecond
	longestWaveGap = 250 * time.Millisecond
)

// A call may wait for a restore's lease, so many run at once.
var waveCallLimits = batch.Limits{InFlight: 1024, BatchWeight: 512, QueueWeight: 1 << 20, Gap: 25 * time.Millisecond, Linger: waveLinger}

// waves holds changes back while the wave ahead is under way.
type waves struct {
	mu       sync.Mutex
	blocked  bool  // by the wave ahead
	next     *wave // nil unless a change is waiting
	lastTook time.Duration
}

type wave struct {
	size, ended int
	left        chan struct{}
	// These are set as it leaves.
	began   time.Time
	cohort  *batch.Cohort
	unblock *time.Timer
}

// setOut returns once a change's wave has left, with the context for its steps. Call end when the change has ended.
func (w *waves) setOut(ctx context.Context) (_ context.Context, end func()) {
	w.mu.Lock()
	if w.next == nil {
		w.next = &wave{left: make(chan struct{})}
	}
	own := w.next
	if own.size++; !w.blocked {
		w.sendNext()
	}
	w.mu.Unlock()
	<-own.left
	ctx, leave := own.cohort.Join(ctx)
	return ctx, func() {
		leave()
		w.end(own)
	}
}

// sendNext follows the wave ahead. The caller holds mu.
func (w *waves) sendNext() {
	next := w.next
	if w.next, w.blocked = nil, next != nil; next == nil {
		return
	}
	next.began, next.cohort = time.Now(), batch.NewCohort(next.size)
	next.unblock = time.AfterFunc(min(max(w.lastTook/wavesAtOnce, leastWaveGap), longestWaveGap), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sendNext()
	})
	close(next.left)
}

func (w *waves) end(of *wave) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if of.ended++; of.ended == of.size {
		w.lastTook = time.Since(of.began)
	}
	switch {
	case of.ended < of.size || !of.unblock.Stop():
	case of.size > 1 || w.next != nil: // its clients may each have another change to make
		of.unblock.Reset(waveLinger)
	default:
		w.sendNext()
	}
}

// waveCall asks the twin to do one thing for a backup, in one call with all who ask at the same time.
type waveCall struct {
	calls *batch.Batcher[vault.BackupID, *catalog.Result]
}

// newWaveCall also has this node answer the method, by running serve for each backup.
func (s *Service) newWaveCall(
	method wire.Method[Uploads, catalog.Results], serve func(context.Context, vault.BackupID) ([]byte, error),
) waveCall {
	method.Handle(s.config.Server, func(ctx context.Context, _ *vault.Identity, request *Uploads) (*catalog.Results, error) {
		return serveEach(ctx, request.Ids, serve)
	})
	return waveCall{batch.New(waveCallLimits, func(ids []vault.BackupID) ([]*catalog.Result, error) {
		ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
		defer cancel()
		request := &Uploads{Ids: make([][]byte, len(ids))}
		for i := range ids {
			request.Ids[i] = ids[i][:]
		}
		reply, err := method.Call(ctx, s.twin(), request)
		return reply.GetResults(), err
	})}
}

func (c waveCall) call(ctx context.Context, id vault.BackupID) ([]byte, error) {
	result, err := c.calls.Do(ctx, id, 1)
	if err == nil {
		err = result.Err()
	}
	if err != nil {
		return nil, twinFailed(err)
	}
	return result.Value, nil
}

// serveEach gives each backup a result of its own, so that one's failure is not another's.
func serveEach(
	ctx context.Context, rawIDs [][]byte, serve func(context.Context, vault.BackupID) ([]byte, error),
) (*catalog.Results, error) {
	type job struct {
		id     vault.BackupID
		result *catalog.Result
	}
	reply, jobs := new(catalog.Results), make([]job, len(rawIDs))
	for i, raw := range rawIDs {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		jobs[i] = job{id, new(catalog.Result)}
		reply.Results = append(reply.Results, jobs[i].result)
	}
	cohort := batch.NewCohort(len(jobs))
	return reply, rsm.InParallel(ctx, site.CallTimeout, jobs, func(ctx context.Context, j job) (err error) {
		ctx, leave := cohort.Join(ctx)
		defer leave()
		if j.result.Value, err = serve(ctx, j.id); err != nil {
			j.result.Kind, j.result.Error = uint32(vault.KindOf(err)), err.Error()
		}
		return nil
	})
}
