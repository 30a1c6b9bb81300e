package twin

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// touchesPerTimeout is how often, in one upload timeout, a busy upload is logged as heard from.
const touchesPerTimeout = 4

var behindLimits = batch.Limits{InFlight: 4, BatchWeight: 8192, QueueWeight: 1 << 20, Gap: 10 * time.Millisecond}

// Admit checks what a client asks of a new backup, and returns the ID that it is to have. It logs nothing.
func (s *Service) Admit(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (id vault.BackupID, _ error) {
	if err := catalog.CheckName("source", request.GetSource()); err != nil {
		return id, err
	}
	if err := s.checkBegin(from, request); err != nil {
		return id, err
	}
	return s.uploadID(request), s.expectTwin(ctx)
}

// expectTwin fails if the twin is away. One that is starting answers no probe, and would end an upload
// that it finds here as one that it has forgotten.
func (s *Service) expectTwin(ctx context.Context) error {
	if s.calendar.last.Load() == nil || s.calendar.failing.Load() || wire.Down(s.twin()) {
		if _, err := s.calendar.refreshes.Do(ctx, struct{}{}, 1); err != nil {
			return unavailable(err)
		}
	}
	s.renewCalendar()
	return nil
}

// UploadFor returns what a client has asked of a backup, as its upload's record.
func UploadFor(from *vault.Identity, id vault.BackupID, request *api.BeginRequest) *catalog.Upload {
	return &catalog.Upload{Id: id[:], Source: request.Source, Keep: request.Keep, Lock: request.Lock, By: from.Name}
}

// Begin opens an upload at this site, and pins its parent (R3).
func (s *Service) Begin(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*catalog.Upload, error) {
	id, err := s.Admit(ctx, from, request)
	if err != nil {
		return nil, err
	}
	return s.begin(ctx, id, &catalog.Begin{Upload: UploadFor(from, id, request), NoParent: request.NoParent})
}

func (s *Service) begin(ctx context.Context, id vault.BackupID, begin *catalog.Begin) (*catalog.Upload, error) {
	_, err := s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Begin{Begin: begin}})
	if err != nil {
		return nil, unavailable(err)
	}
	u, err := s.Upload(ctx, id)
	if err == nil && u.Source != begin.Upload.Source {
		return nil, vault.Errorf(vault.Denied, "upload %s belongs to another source", id)
	}
	return u, err
}

// uploadID is the same for each repeat of a request. The hash keeps a client from choosing it.
func (s *Service) uploadID(request *api.BeginRequest) vault.BackupID {
	if request.Nonce == 0 {
		return vault.NewBackupID(s.cell, s.site, s.config.Clock.Now().UnixMilli(), rand.Uint64())
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(request.Source), request.Nonce))
	return vault.NewBackupID(s.cell, s.site, request.AskedAt, binary.BigEndian.Uint64(digest[:]))
}

// Upload returns an open upload, as this node last saw it.
func (s *Service) Upload(ctx context.Context, id vault.BackupID) (*catalog.Upload, error) {
	u, err := find(ctx, s, id, catalog.GetUpload)
	if u == nil && err == nil {
		err = catalog.NoSuchUpload(id)
	}
	return u, err
}

// Joined is what an upload holds once both sites have it.
type Joined struct {
	Epochs vault.Cycles
	// ParentPinned says that both sites pin the parent. If not, its refs must be claimed (R3).
	ParentPinned bool
}

// Join opens the upload at the twin if need be, and brings it up to u.Checkpoints.
// For one count of checkpoints it always gives the same epochs, or Busy if that count is stale.
func (s *Service) Join(ctx context.Context, u *catalog.Upload) (Joined, error) {
	commands := []*catalog.Command{catalog.ToJoin(u)}
	for {
		value, err := s.relay(ctx, s.relays, commands...)
		if err != nil {
			return Joined{}, unavailable(err)
		}
		var there catalog.Upload
		if err := there.UnmarshalVTUnsafe(value); err != nil {
			return Joined{}, vault.Errorf(vault.Failed, "read the other site's copy of upload %s: %w", u.ID(), err)
		}
		if there.Checkpoints > u.Checkpoints {
			return Joined{}, catalog.StaleCheckpoint(u.ID())
		}
		if there.Checkpoints == u.Checkpoints {
			joined := Joined{ParentPinned: len(u.Parent) > 0 && len(there.Parent) > 0 && view(s, packdir.SiteWhole)}
			joined.Epochs[s.site], joined.Epochs[s.site.Other()] = vault.Cycle(u.Epoch), vault.Cycle(there.Epoch)
			return joined, nil
		}
		commands = view(s, func(r kv.Reader) []*catalog.Command { return catalog.ToCheckpoint(r, u.ID(), there.Checkpoints+1) })
		if len(commands) == 0 {
			return Joined{}, catalog.NoSuchUpload(u.ID())
		}
	}
}

// Pinned returns the refsets of an upload's parent and of its checkpoints.
func (s *Service) Pinned(id vault.BackupID) (parent, checkpoint refset.Set, err error) {
	var encoded *catalog.Pins
	s.config.Log.View(func(r kv.Reader) { encoded = catalog.Pinned(r, id) })
	if encoded == nil {
		return nil, nil, catalog.NoSuchUpload(id)
	}
	if parent, err = catalog.Union(encoded.Parent); err != nil {
		return nil, nil, err
	}
	checkpoint, err = catalog.Union(encoded.Checkpoints)
	return parent, checkpoint, err
}

// Touch keeps an upload from timing out, and reports whether cleanup at either site awaits its checkpoint.
func (s *Service) Touch(ctx context.Context, id vault.BackupID) (checkpointWanted bool, err error) {
	u, err := s.Upload(ctx, id)
	if err != nil {
		return false, err
	}
	there := s.behind.Add(id[:], 1)
	silence := view(s, catalog.Now).RunTime - u.Heard.GetRunTime()
	if silence >= s.settings().UploadTimeout/touchesPerTimeout {
		if _, err := s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Touch{Touch: &catalog.Touch{}}}); err != nil {
			return false, unavailable(err)
		}
	}
	// The upload stays open while the twin is away, and a checkpoint could not reach it anyway.
	wanted, _ := there.Wait(ctx)
	return wanted || vault.Cycle(u.Epoch) < view(s, catalog.Epoch), nil
}

func (s *Service) behindBatch(ids [][]byte) ([]bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	reply, err := behindCall.Call(ctx, s.twin(), &Uploads{Ids: ids})
	return reply.GetBehind(), err
}

func (s *Service) serveBehind(_ context.Context, _ *vault.Identity, request *Uploads) (*Behind, error) {
	state, release := s.config.Log.Snapshot()
	defer release()
	reply, epoch := &Behind{Behind: make([]bool, len(request.Ids))}, catalog.Epoch(state)
	for i, raw := range request.Ids {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		u := catalog.GetUpload(state, id)
		reply.Behind[i] = u != nil && vault.Cycle(u.Epoch) < epoch
	}
	return reply, nil
}

// Checkpoint makes refs roots at both sites, and moves the upload to their current epochs (R12).
// written holds further refs, which are spared if the upload is interrupted. It fails as Busy if u.Checkpoints is stale.
func (s *Service) Checkpoint(ctx context.Context, u *catalog.Upload, refs refset.Set, written ...[]byte) error {
	commands := catalog.CheckpointCommands(u.ID(), u.Checkpoints+1, rand.Uint64(), append(refs.EncodeParts(catalog.PartBytes), written...))
	value, err := s.proposeInOrder(ctx, commands)
	if err != nil {
		return unavailable(err)
	}
	moved := new(catalog.Upload)
	if err := moved.UnmarshalVTUnsafe(value); err != nil {
		return vault.Errorf(vault.Failed, "read upload %s: %w", u.ID(), err)
	}
	_, err = s.Join(ctx, moved)
	return err
}

// proposeInOrder returns the last command's result.
func (s *Service) proposeInOrder(ctx context.Context, commands []*catalog.Command) (value []byte, err error) {
	for _, command := range commands {
		if value, err = s.propose(ctx, command); err != nil {
			return nil, err
		}
	}
	return value, nil
}

// Abort ends an upload. The leader tells the twin (R7). It fails if the upload was committed.
func (s *Service) Abort(ctx context.Context, id vault.BackupID) error {
	_, err := s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Abort{Abort: &catalog.Abort{}}})
	return err
}

// Withdraw ends the upload that a Begin has opened at this site, or has yet to. It leaves a backup alone.
func (s *Service) Withdraw(ctx context.Context, from *vault.Identity, request *api.BeginRequest) error {
	if err := s.checkBegin(from, request); err != nil {
		return err
	}
	_, err := s.propose(ctx, catalog.ToAbandon(s.uploadID(request)))
	return err
}
