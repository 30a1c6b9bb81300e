package keys

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// What a node does with its own slots when another asks.
var (
	storeCall   = wire.NewMethod[Blob, Blob]("keys.store", vault.RoleNode, wire.Prompt)
	fetchCall   = wire.NewMethod[Blob, Blob]("keys.fetch", vault.RoleNode, wire.Prompt)
	destroyCall = wire.NewMethod[Blob, Blob]("keys.destroy", vault.RoleNode, wire.Ordinary)
)

// What a node does for the twin cell.
var (
	wrapCall   = wire.NewMethod[Blob, WrapReply]("keys.wrap", vault.RoleNode, wire.Ordinary)
	revealCall = wire.NewMethod[Blob, Blob]("keys.reveal", vault.RoleNode, wire.Ordinary)
)

const (
	idSize       = len(vault.BackupID{})
	nameSize     = idSize + 8
	namedKeySize = idSize + len(vault.BackupKey{})
)

func (s *Service) register() {
	storeCall.Handle(s.Server, s.serveStore)
	fetchCall.Handle(s.Server, s.serveFetch)
	foundCall.Handle(s.Server, s.serveFound)
	destroyCall.Handle(s.Server, s.serveDestroy)
	wrapCall.Handle(s.Server, s.serveWrap)
	leaveCall.Handle(s.Server, s.serveLeave)
	lacksCall.Handle(s.Server, s.serveLacks)
	scrubCall.Handle(s.Server, s.serveScrub)
	revealCall.Handle(s.Server, s.serveReveal)
}

// parseItems reads a Blob of items that are size bytes each.
func parseItems[T any](blob *Blob, size int, parse func([]byte) (T, error)) ([]T, error) {
	if len(blob.Items)%size != 0 {
		return nil, vault.Errorf(vault.Invalid, "key request: %d bytes are not whole items of %d", len(blob.Items), size)
	}
	items := make([]T, 0, len(blob.Items)/size)
	for raw := range slices.Chunk(blob.Items, size) {
		item, err := parse(raw)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

func (n secretName) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(append(dst, n.backup[:]...), n.secret)
}

func parseName(raw []byte) (secretName, error) {
	return secretName{vault.BackupID(raw), binary.BigEndian.Uint64(raw[idSize:])}, nil
}

func (s *Service) serveStore(ctx context.Context, _ *vault.Identity, request *Blob) (*Blob, error) {
	slots, err := parseItems(request, SlotSize, ParseSlot)
	if err != nil {
		return nil, err
	}
	// A replica that lags would drop the shards of a backup that has been reinstated.
	if s.slots.barred.barsAny(slots) {
		if err := s.Log.Barrier(ctx); err != nil {
			return nil, err
		}
	}
	_, err = s.diskWrites.Do(ctx, slots, len(slots))
	return &Blob{}, cmp.Or(err, s.unlessLeaving())
}

func (s *Service) storeSlots(requests [][]Slot) ([]struct{}, error) {
	gained, err := s.slots.store(slices.Concat(requests...))
	s.noticeStored(gained)
	if s.slots.trouble.Note(err); err != nil {
		return nil, vault.Errorf(vault.Unavailable, "store key shards on %s: %v", s.Peers.Self().Name, err)
	}
	return make([]struct{}, len(requests)), nil
}

func (s *Service) serveFetch(_ context.Context, _ *vault.Identity, request *Blob) (*Blob, error) {
	names, err := parseItems(request, nameSize, parseName)
	reply := &Blob{Items: make([]byte, 0, len(names)*SlotSize), Trusted: len(names) == 0 && s.isTrusted()}
	for _, name := range names {
		items, found, failed := s.slots.read(reply.Items, name)
		switch reply.Items = items; {
		case found:
		case failed != nil:
			reply.Items = append(reply.Items, unreadSlot...)
		default:
			if reply.Items = append(reply.Items, freeSlot[:]...); s.slots.holds(name) {
				s.examineAll.Ring() // the slot has rotted
			}
		}
	}
	return reply, err
}

func (s *Service) serveDestroy(ctx context.Context, _ *vault.Identity, request *Blob) (*Blob, error) {
	names, err := parseItems(request, nameSize, parseName)
	if err != nil {
		return nil, err
	}
	erased, err := parseItems(&Blob{Items: request.Erased}, idSize, vault.ID16[vault.BackupID])
	if err != nil {
		return nil, err
	}
	_, err = s.diskWipes.Do(ctx, wipe{names, request.Removed, erased}, len(names))
	return &Blob{}, err
}

// wipe is the secrets of removed backups, and the high-water mark that covers those.
type wipe struct {
	names   []secretName
	removed uint64
	erased  []vault.BackupID
}

// wipeSlots syncs the mark beside the slots, once for all the requests.
func (s *Service) wipeSlots(requests []wipe) ([]struct{}, error) {
	var all wipe
	for _, w := range requests {
		all.names, all.removed = append(all.names, w.names...), max(all.removed, w.removed)
		all.erased = append(all.erased, w.erased...)
	}
	if s.Peers.Map().Level() >= vault.ProofLevel {
		s.Mark.AllowPair()
	}
	var marking errgroup.Group
	marking.Go(func() error {
		if err := s.Mark.Raise(highwater.Level{Removed: all.removed}); err != nil {
			return err
		}
		// The count is marked, so this fails no erasure.
		if err := s.Mark.NameErasures(all.erased); err != nil {
			s.Logger.Warn("the high-water mark is out of date", "error", err)
		}
		return nil
	})
	return make([]struct{}, len(requests)), errors.Join(s.slots.bar(all.names), s.slots.destroy(all.names), marking.Wait())
}

func (s *Service) serveWrap(ctx context.Context, _ *vault.Identity, request *Blob) (*WrapReply, error) {
	keys, err := parseItems(request, namedKeySize, func(raw []byte) (namedKey, error) {
		s.clients.Served()
		return namedKey{id: vault.BackupID(raw), key: vault.BackupKey(raw[idSize:])}, nil
	})
	if err != nil {
		return nil, err
	}
	wraps, err := s.wrapHere(ctx, keys)
	return &WrapReply{Wraps: wraps}, err
}

// serveReveal hands the key of a live backup, or of a redacted copy that the twin has filed first, to a twin that has lost its own shards.
func (s *Service) serveReveal(ctx context.Context, _ *vault.Identity, request *Blob) (*Blob, error) {
	id, err := vault.ID16[vault.BackupID](request.Items)
	if err != nil {
		return nil, err
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	var filed, unfiled *catalog.Backup
	s.Log.View(func(state rsm.Reader) { filed, unfiled = catalog.GetBackup(state, id), catalog.UnfiledCopy(state, id) })
	if filed == nil && unfiled == nil {
		return nil, catalog.NoSuchBackup(id)
	}
	key, err := s.StartRead(cmp.Or(filed, unfiled)).byAnySecret(ctx)
	if err != nil && filed == nil { // a copy whose key counted as lost would still take its original's place
		return nil, vault.Errorf(vault.Unavailable, "%v", err.Error())
	}
	return &Blob{Items: key[:]}, err
}
