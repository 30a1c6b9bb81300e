package objects

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

const (
	// manifestsAtOnce are opened from one snapshot.
	manifestsAtOnce = 4096
	// announcePoll is how often a refresh looks whether the events of its snapshot have come.
	announcePoll = 200 * time.Microsecond
)

// entry is what a listing needs of one object. It never changes once it is in a tree.
type entry struct {
	name         string
	order        uint64
	id           vault.BackupID
	size         uint64
	created      int64
	summary      string // an encoded api.Object, with only its ETag, checksum and upload
	versioned    bool
	deleteMarker bool
}

// before sorts by name, and a name's newest version first.
func before(a, b *entry) bool {
	if a.name != b.name {
		return a.name < b.name
	}
	return cmp.Or(cmp.Compare(a.order, b.order), bytes.Compare(a.id[:], b.id[:])) > 0
}

// view is all of a bucket's objects, as one state of the catalog has them, but for those that are marked as hidden.
type view struct {
	entries *btree.BTreeG[*entry]
	// The IDs, end to end, of the changes that the other site had yet to settle.
	commits, removals []byte
	// nameless are the objects that it lacks, since their keys are lost.
	nameless map[vault.BackupID]lostName
}

type lostName struct {
	order      uint64
	unfinished bool
	failure    error
}

// checkWhole fails if a listing might have to include an object whose name is lost.
func (v *view) checkWhole(state rsm.Reader, prefix []byte) error {
	var since uint64
	if upload, ofParts := bytes.CutPrefix(prefix, api.PartsOf(nil)); ofParts && len(upload) == len(vault.BackupID{}) {
		since = catalog.GetBackup(state, vault.BackupID(upload)).GetOrder() // its parts came after it
	}
	for _, lost := range v.nameless {
		if lost.unfinished != isVersions(prefix) && lost.order >= since {
			return lost.failure
		}
	}
	return nil
}

// index keeps a view of one bucket up to date. It reads only the records that the log's events have named.
type index struct {
	*Service
	source    string
	refreshes *batch.Batcher[struct{}, *view]
	loaded    atomic.Bool
	listed    atomic.Int64 // when it last gave a page, in Unix nanoseconds

	// These belong to the refresh that is running.
	entries  *btree.BTreeG[*entry]
	byID     map[vault.BackupID]*entry
	nameless map[vault.BackupID]lostName

	// suspects are the leftovers that the last sweep found. They belong to the survey.
	suspects map[vault.BackupID]bool

	mu      sync.Mutex                // guards the rest
	changed map[vault.BackupID]uint64 // an entry of the log that is no earlier than the change
	missed  bool                      // it must read all records, since it has not had all events
	untidy  bool                      // it has changed since it was last swept
}

var refreshLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 16, QueueWeight: 1 << 16}

func (s *Service) newIndex(source string) *index {
	x := &index{
		Service: s, source: source, entries: btree.NewBTreeGOptions(before, btree.Options{NoLocks: true}),
		byID: map[vault.BackupID]*entry{}, changed: map[vault.BackupID]uint64{}, missed: true, untidy: true,
		nameless: map[vault.BackupID]lostName{},
	}
	x.refreshes = batch.New(refreshLimits, func(callers []struct{}) ([]*view, error) {
		if err := s.begin(); err != nil {
			return nil, err
		}
		defer s.working.Done()
		v, err := x.refresh(s.life)
		return slices.Repeat([]*view{v}, len(callers)), err
	})
	return x
}

// current returns a view that has all that this node had applied before the call.
func (x *index) current(ctx context.Context) (*view, error) {
	v, err := x.refreshes.Do(ctx, struct{}{}, 1)
	return v, vault.NoEffect(err)
}

// note has some records read again, from a state that has applied an entry.
func (x *index) note(applied uint64, ids ...vault.BackupID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, id := range ids {
		x.changed[id], x.untidy = max(x.changed[id], applied), true
	}
}

func (x *index) setMissed(missed bool) (was bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	was, x.missed = x.missed, missed
	return was
}

// take returns the records to read from a state that has applied an entry. Those that may have changed later stay noted.
func (x *index) take(applied uint64) (ids []vault.BackupID, missed bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	later := map[vault.BackupID]uint64{}
	for id, at := range x.changed {
		ids = append(ids, id)
		if at > applied {
			later[id] = at
		}
	}
	x.changed = later
	return ids, x.missed
}

func (x *index) refresh(ctx context.Context) (*view, error) {
	for {
		if missed := x.setMissed(false); missed {
			if err := x.load(ctx); err != nil {
				x.setMissed(true)
				return nil, err
			}
		}
		v, err := x.catchUp(ctx)
		if v != nil || err != nil {
			return v, err
		}
	}
}

// load reads all the records that the source or the index has. What changes meanwhile is noted, and read again.
func (x *index) load(ctx context.Context) error {
	x.loaded.Store(false)
	state, release := x.Log.Snapshot()
	ids := slices.Collect(catalog.Listed(state, x.source, nil))
	release()
	ids = slices.DeleteFunc(ids, func(id vault.BackupID) bool { return x.byID[id] != nil })
	for some := range slices.Chunk(slices.AppendSeq(ids, maps.Keys(x.byID)), manifestsAtOnce) {
		state, release := x.Log.Snapshot()
		_, _, err := x.read(ctx, state, some)
		release()
		if err != nil {
			return err
		}
	}
	x.loaded.Store(true)
	return nil
}

// catchUp returns the view of the present state, or nil if that has moved on too far to be read.
func (x *index) catchUp(ctx context.Context) (*view, error) {
	least := x.Log.Applied()
	state, release := x.Log.Snapshot()
	defer release()
	for most := x.Log.Applied(); x.Log.Announced() < most; {
		if !pace.Sleep(ctx, announcePoll) {
			return nil, vault.Rekind(vault.Unavailable, context.Cause(ctx))
		}
	}
	ids, missed := x.take(least)
	v, whole := &view{removals: catalog.RemovalsInDoubt(state, x.source)}, !missed
	for some := range slices.Chunk(ids, manifestsAtOnce) {
		doubts, all, err := x.read(ctx, state, some)
		if err != nil {
			x.note(0, ids...)
			return nil, err
		}
		v.commits, whole = append(v.commits, doubts...), whole && all
	}
	if !whole {
		return nil, nil
	}
	v.entries, v.nameless = x.entries.Copy(), maps.Clone(x.nameless)
	return v, nil
}

// read brings the entries of some objects in line with a state, and returns those whose commits are in doubt there.
// It is not whole if one of them has been erased since, and so could not be opened.
func (x *index) read(ctx context.Context, state rsm.Reader, ids []vault.BackupID) (doubts []byte, whole bool, _ error) {
	listing := x.Twin.Lister(state)
	var fresh []*catalog.Backup
	for _, id := range ids {
		b, known := catalog.GetBackup(state, id), x.byID[id]
		delete(x.nameless, id)
		if b.GetObject() == nil || b.Object.Hidden {
			x.drop(known)
			continue
		}
		if b.Unconfirmed && listing(b) == nil {
			x.note(0, id) // no event tells of a commit's settling
			continue
		}
		if catalog.InDoubt(state, id) {
			x.note(0, id)
			doubts = append(doubts, id[:]...)
		}
		if known == nil || known.order != b.Order { // after old disks, the twin's commit of an ID replaces this site's
			x.drop(known)
			fresh = append(fresh, b)
		}
	}
	whole, err := x.add(ctx, fresh)
	return doubts, whole, err
}

// drop takes an entry out. It may be nil.
func (x *index) drop(e *entry) {
	if e != nil {
		x.entries.Delete(e)
		delete(x.byID, e.id)
	}
}

func (x *index) add(ctx context.Context, backups []*catalog.Backup) (whole bool, _ error) {
	readings := make([]keys.Reading, len(backups))
	for i, b := range backups {
		readings[i] = x.Keys.StartRead(b)
	}
	unread := map[*catalog.Backup]error{}
	for i, b := range backups {
		manifest, err := readings[i].Manifest(ctx)
		if err != nil {
			unread[b] = err
			continue
		}
		e := entryOf(b, manifest.Object)
		x.entries.Set(e)
		x.byID[e.id] = e
	}
	if len(unread) == 0 {
		return true, nil
	}
	if err := x.Log.Barrier(ctx); err != nil {
		return false, err
	}
	state, release := x.Log.Snapshot()
	defer release()
	whole = true
	for b, err := range unread {
		if catalog.GetBackup(state, b.ID()) == nil {
			whole = false
			continue
		}
		err = vault.Errorf(vault.KindOf(err), "source %q cannot be listed without the name of backup %s: %v", x.source, b.ID(), err)
		if vault.KindOf(err) != vault.Damaged {
			return false, err
		}
		x.nameless[b.ID()] = lostName{order: b.Order, unfinished: b.Object.Unfinished, failure: err}
		x.note(0, b.ID()) // its key may come back with a disk
	}
	return whole, nil
}

func entryOf(b *catalog.Backup, o *api.Object) *entry {
	summary, _ := (&api.Object{Etag: o.Etag, Checksum: o.Checksum, Upload: o.Upload, Part: o.Part}).MarshalVT() // it cannot fail
	return &entry{
		name: string(o.Name()), order: b.Order, id: b.ID(), size: b.LogicalBytes, created: b.Created, summary: string(summary),
		versioned: o.Versioned, deleteMarker: o.DeleteMarker,
	}
}

func (e *entry) kind() api.Object_Kind { return api.Object_Kind(e.name[api.KindBytes-1]) }

// object returns what the entry knows of its manifest.
func (e *entry) object() *api.Object {
	o := &api.Object{Kind: e.kind(), Versioned: e.versioned, DeleteMarker: e.deleteMarker}
	if o.Kind != api.Object_PART {
		o.Key = []byte(e.name[api.KindBytes:])
	}
	_ = o.UnmarshalVT([]byte(e.summary)) // entryOf has encoded it
	return o
}

// names calls visit with the entries of each name that starts with a prefix, from a name on, until it returns false.
// The slice is used again.
func (v *view) names(prefix, from string, visit func(versions []*entry) bool) {
	var versions []*entry
	v.entries.Ascend(&entry{name: max(prefix, from), order: 1<<64 - 1}, func(e *entry) bool {
		if len(versions) > 0 && e.name != versions[0].name {
			more := visit(versions)
			versions = versions[:0]
			if !more {
				return false
			}
		}
		if !strings.HasPrefix(e.name, prefix) {
			return false
		}
		versions = append(versions, e)
		return true
	})
	if len(versions) > 0 {
		visit(versions)
	}
}

// overwrittenIn returns a test for those of a name's versions that a newer one hides.
func overwrittenIn(versions []*entry) func(*entry) bool {
	var newest *entry
	if at := slices.IndexFunc(versions, func(e *entry) bool { return !e.versioned }); at >= 0 {
		newest = versions[at]
	}
	return func(e *entry) bool { return !e.versioned && e != newest }
}
