package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An erasure takes a dozen steps, and each step is shared by all that reach it together. So a crowd of changes sets
// out in waves, and each call to the twin answers a whole wave at once, which keeps it together. A lone change waits for nobody.

// waveLinger is about the time in which all of a wave reach their next step.
const waveLinger = 10 * time.Millisecond

var (
	waveLimits = batch.Limits{InFlight: 1, BatchWeight: 512, QueueWeight: 1 << 20, Gap: 150 * time.Millisecond}
	// A call may wait for a restore's lease, so many run at once.
	waveCallLimits = batch.Limits{InFlight: 1024, BatchWeight: 512, QueueWeight: 1 << 20, Gap: 25 * time.Millisecond, Linger: waveLinger}
)

func newWaves() *batch.Batcher[struct{}, struct{}] {
	return batch.New(waveLimits, func(wave []struct{}) ([]struct{}, error) { return wave, nil })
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
	return reply, rsm.InParallel(ctx, site.CallTimeout, jobs, func(ctx context.Context, j job) (err error) {
		if j.result.Value, err = serve(ctx, j.id); err != nil {
			j.result.Kind, j.result.Error = uint32(vault.KindOf(err)), err.Error()
		}
		return nil
	})
}
