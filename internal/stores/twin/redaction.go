package twin

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Protection returns a function that says why an answering site would refuse to erase a backup now,
// or nil. It also makes this node's next read linearizable.
func (s *Service) Protection(ctx context.Context) (func(*catalog.Backup) *catalog.Refusal, error) {
	var here *Reading
	wanted := s.config.Peers.Map().HoldsRevision
	err := pace.Retry(ctx, site.ElectionPatience, func() (err error) {
		if here, err = s.probe(ctx, &ProbeRequest{Tick: true}); err == nil && here.HoldsRevision < wanted {
			return vault.Errorf(vault.Unavailable, "the cell has yet to learn of a change to the holds on sources") // it may be a release
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	erasure := &catalog.Intent{Action: catalog.Action_ERASE}
	s.stamp(erasure, here, here)
	erasure.HoldsRevision = 0 // an erasure waits for the holds that are on their way
	var twinSilent atomic.Bool
	return func(b *catalog.Backup) *catalog.Refusal {
		refusal := view(s, func(r rsm.Reader) *catalog.Refusal { return catalog.Check(r, b, erasure) })
		if refusal != nil || b.Lock == nil || twinSilent.Load() {
			return refusal
		}
		if left := s.locksAtTwin(ctx, b.Id); left == nil {
			twinSilent.Store(true)
		} else if left[0] > 0 {
			return catalog.Refused(vault.Locked, "backup %s is locked at the other site for another %s", b.ID(), (time.Duration(left[0]) + time.Second - 1).Truncate(time.Second))
		}
		return nil
	}, nil
}

// BeginCopy opens the upload of a redacted copy, at the original's home. The original is its parent.
func (s *Service) BeginCopy(ctx context.Context, original *catalog.Backup) (*catalog.Upload, error) {
	if err := s.expectTwin(ctx); err != nil {
		return nil, err
	}
	return s.OpenUpload(ctx, s.UploadID(new(api.BeginRequest)), &catalog.Begin{
		Upload: &catalog.Upload{Source: original.Source, Replaces: &catalog.Replaces{Original: original.Id}},
	})
}

// AttachCopy gives both sites a copy's refs, and puts its record in the erasure that is to swap it for its original.
func (s *Service) AttachCopy(ctx context.Context, erasure *catalog.Intent, u *catalog.Upload, c Commit) error {
	if err := s.Checkpoint(ctx, u, c.Refs); err != nil {
		return err
	}
	erasure.Replacement, erasure.Copy = u.Id, s.record(u, 0, &c)
	original := view(s, func(r rsm.Reader) *catalog.Backup { return catalog.GetBackup(r, vault.BackupID(u.Replaces.Original)) })
	if original != nil { // otherwise the erasure finds it gone
		erasure.Copy = original.RedactedAs(erasure.Copy)
	}
	return nil
}

// resendCopy completes a redaction that the twin may have listed before it lost its disks, where any other change is cancelled.
// The twin gets all of the copy first, since its decision destroys the original's key.
func (s *Service) resendCopy(ctx context.Context, id vault.BackupID, decide *catalog.Decide) error {
	copied := view(s, func(r rsm.Reader) *catalog.Backup { return catalog.CopyToResend(r, id, decide.Intent.Sequence) })
	if copied == nil || !bytes.Equal(copied.Id, decide.Intent.Replacement) {
		return nil
	}
	var wrap *catalog.Wrap
	u, err := s.Upload(ctx, copied.ID())
	if err == nil {
		_, err = s.Join(ctx, u)
	}
	if err == nil {
		wrap, err = s.config.Resupply(ctx, copied)
	}
	switch {
	case vault.Transient(err):
		return err
	case err != nil: // the twin repeats a decision that it has made, and otherwise there is no copy to be had
		decide.Cancel = true
	default:
		decide.Cancel, decide.Intent.Copy.Wraps[s.site.Other()] = false, wrap
	}
	return nil
}

// cancelBrokenCopies runs at the twin, just before it decides. Its decision destroys the original's key, and the
// request may have waited for longer than some disks have lasted. So it asks about each copy again (R19).
// A redaction that it cancels starts anew, and one that it has decided already gets the same answer.
func (s *Service) cancelBrokenCopies(ctx context.Context, commands []*catalog.Command) {
	var all sync.WaitGroup
	for _, command := range commands {
		if decide := command.GetDecide(); decide.GetIntent().GetCopy() != nil && !decide.Cancel {
			all.Go(func() { decide.Cancel = s.confirmCopy(ctx, decide.Intent) != nil })
		}
	}
	all.Wait()
}

func (s *Service) confirmCopy(ctx context.Context, erasure *catalog.Intent) error {
	ctx, cancel := context.WithTimeout(ctx, slowTwinPatience)
	defer cancel()
	id, err := vault.ID16[vault.BackupID](erasure.Replacement)
	if err != nil {
		return err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	_, refs, err := s.Pinned(id)
	if err != nil {
		return err
	}
	return s.config.ConfirmWhole(ctx, &catalog.Backup{Id: id[:], Wraps: erasure.Copy.Wraps}, refs)
}

// Carry drives a change to its end, at the backup's home. Its errors are those of a client's change,
// or ErrCopyLost.
func (s *Service) Carry(ctx context.Context, change *Change) (*api.ChangeReply, error) {
	return s.serveChange(ctx, nil, change)
}

// ErrCopyLost says that a redaction was interrupted and changed nothing. It can be repeated with a new copy.
var ErrCopyLost = errors.New("the redaction was interrupted")

// absent is the error for an ID that is no backup at this site.
func (s *Service) absent(id vault.BackupID) error {
	if view(s, func(r rsm.Reader) bool { return catalog.Swapping(r, id) || catalog.GetBackup(r, id) != nil }) {
		return vault.Errorf(vault.Unavailable, "backup %s is a redacted copy that this site has yet to confirm", id)
	}
	return catalog.NoSuchBackup(id)
}
