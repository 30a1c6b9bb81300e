package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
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

// waveGap bounds the wait for the wave ahead, which may itself be waiting for a restore or for the other site.
const waveGap = 250 * time.Millisecond

var (
	waveLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 20, QueueWeight: 1 << 20}
	// A call may wait for a restore's lease, so many run at once.
	waveCallLimits = batch.Limits{InFlight: 1024, BatchWeight: 512, QueueWeight: 1 << 20, Gap: 25 * time.Millisecond, Linger: waveLinger}
)

// newWaves holds changes back while the wave ahead is under way.
func newWaves() *batch.Batcher[waveMember, struct{}] {
	return batch.New(waveLimits, func(wave []waveMember) ([]struct{}, error) {
		cohort := batch.NewCohort(len(wave))
		for _, one := range wave {
			one.leaves <- cohort
		}
		ctx, cancel := context.WithTimeout(context.Background(), waveGap)
		defer cancel()
		for _, one := range wave {
			select {
			case <-one.ended:
			case <-ctx.Done():
			}
		}
		if len(wave) > 1 { // their clients may each have another change to make
			pace.Sleep(ctx, waveLinger)
		}
		return make([]struct{}, len(wave)), nil
	})
}

type waveMember struct {
	leaves chan *batch.Cohort
	ended  chan struct{}
}

// setOut returns once a change's wave has left, with the context for its steps. Call end when the change has ended.
func (s *Service) setOut(ctx context.Context) (_ context.Context, end func(), _ error) {
	one := waveMember{make(chan *batch.Cohort, 1), make(chan struct{})}
	if err := s.waves.Add(one, 1).Refusal(); err != nil {
		return ctx, nil, err
	}
	ctx, leave := (<-one.leaves).Join(ctx)
	return ctx, func() { leave(); close(one.ended) }, nil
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
