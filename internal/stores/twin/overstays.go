package twin

import (
	"context"
	"slices"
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
			(behind[i] && !u.Alone || vault.Cycle(u.Epoch) < catalog.Epoch(state)) {
			if awaited[name] = l.awaited[name]; awaited[name].IsZero() {
				awaited[name] = time.Now()
			}
			if time.Since(awaited[name]) >= timeoutsPerCheckpoint*timeout {
				why = "it has given cleanup no checkpoint"
			}
		}
		if u.ParentErased != nil && pinsErased(state, u) && catalog.Since(state, catalog.Now(state), u.ParentErased) >= l.longestPin() {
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

// notePins logs which uploads' parents are erased. So no clock hurries their time, and no election starts it again.
func (l *leader) notePins(ctx context.Context, state rsm.Reader, uploads []*catalog.Upload) error {
	var notes []*catalog.Command
	for _, u := range uploads {
		if u.ParentErased == nil && pinsErased(state, u) {
			notes = append(notes, &catalog.Command{Id: u.Id, Op: &catalog.Command_Touch{Touch: &catalog.Touch{ParentErased: true}}})
		}
	}
	for some := range slices.Chunk(notes, abortsPerCommand) {
		if _, err := l.propose(ctx, catalog.BatchOf(some)); err != nil {
			return err
		}
	}
	return nil
}

func pinsErased(state rsm.Reader, u *catalog.Upload) bool {
	return len(u.Parent) > 0 && catalog.GetTombstone(state, vault.BackupID(u.Parent)).GetErasure() != nil
}

// longestPin is never less than a silent upload may take to go.
func (l *leader) longestPin() time.Duration {
	settings := l.settings()
	return time.Duration(max(settings.CompactionDeadline/pinsPerDeadline, 2*settings.UploadTimeout))
}

func (l *leader) overstayGap() time.Duration {
	return min(time.Duration(l.settings().UploadTimeout), restFor)
}
