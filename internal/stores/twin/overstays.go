package twin

import (
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A client that goes on renewing never times out. Erased bytes must leave the disks all the same, so the home ends
// an upload that keeps them there. That is always safe (R7).

const (
	// A checkpoint waits for the calls under way, a long commit among them. So it may take this many upload timeouts.
	timeoutsPerCheckpoint = 12
	// An erased parent stays pinned for this part of the compaction deadline. Cleanup and compaction need the rest.
	pinsPerDeadline = 4
)

// checkpointOf names the next checkpoint of an upload.
type checkpointOf struct {
	id    vault.BackupID
	after uint32
}

// endOverstays ends this home's uploads that give cleanup no checkpoint, or whose parents were erased long ago.
func (l *leader) endOverstays(ctx context.Context) (time.Duration, error) {
	var (
		uploads []*catalog.Upload
		ids     [][]byte
	)
	state, release := l.config.Log.Snapshot()
	defer release()
	for u := range catalog.Uploads(state) {
		if u.ID().Home() == l.site && u.Group == nil {
			uploads, ids = append(uploads, u), append(ids, u.Id)
		}
	}
	awaited := map[checkpointOf]time.Time{}
	defer func() { l.awaited = awaited }()
	if err := l.notePins(ctx, state, uploads); err != nil || len(uploads) == 0 {
		return restFor, err
	}
	// No checkpoint can be taken while the twin is away, so that starts the wait afresh.
	behind, unheard := l.behindBatch(ids)
	timeout := time.Duration(l.settings().UploadTimeout)
	for i, u := range uploads {
		var why string
		// A redaction's copy takes no checkpoints, and is driven by a node.
		if name := (checkpointOf{u.ID(), u.Checkpoints}); unheard == nil && len(behind) == len(ids) && u.Replaces == nil &&
			(behind[i] || vault.Cycle(u.Epoch) < catalog.Epoch(state)) {
			if awaited[name] = l.awaited[name]; awaited[name].IsZero() {
				awaited[name] = time.Now()
			}
			if time.Since(awaited[name]) >= timeoutsPerCheckpoint*timeout {
				why = "it has given cleanup no checkpoint"
			}
		}
		if since, pins := l.pinning[u.ID()]; pins && time.Since(since) >= l.longestPin() {
			why = "it keeps the chunks of an erased backup"
		}
		if why == "" {
			continue
		}
		l.config.Logger.Warn("ending an upload", "upload", u.ID().String(), "source", u.Source, "why", why)
		if err := l.Abort(ctx, u.ID()); vault.Transient(err) { // or else it has been committed
			return 0, err
		}
	}
	return 0, nil
}

// notePins notes since when each upload's parent has been erased. The date counts only for what came before this leader's first look.
func (l *leader) notePins(ctx context.Context, state rsm.Reader, uploads []*catalog.Upload) error {
	pinning := map[vault.BackupID]time.Time{}
	for _, u := range uploads {
		if len(u.Parent) == 0 {
			continue
		}
		erasure := catalog.GetTombstone(state, vault.BackupID(u.Parent)).GetErasure()
		if erasure == nil {
			continue
		}
		pinning[u.ID()] = cmp.Or(l.pinning[u.ID()], time.Now())
		if l.pinning == nil {
			today, err := l.Today(ctx)
			if err != nil {
				return err
			}
			pinning[u.ID()] = time.Now().Add(-time.UnixMilli(today).Sub(time.UnixMilli(min(erasure.Date, today))))
		}
	}
	l.pinning = pinning
	return nil
}

// longestPin is never less than a silent upload may take to go.
func (l *leader) longestPin() time.Duration {
	settings := l.settings()
	return time.Duration(max(settings.CompactionDeadline/pinsPerDeadline, 2*settings.UploadTimeout))
}

func (l *leader) overstayGap() time.Duration {
	return min(time.Duration(l.settings().UploadTimeout), restFor)
}
