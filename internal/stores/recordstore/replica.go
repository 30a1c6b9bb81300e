package recordstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/summed"
)

const (
	// fileVersion is the file's first byte. A record.Delta with every record follows.
	fileVersion  = 1
	maxFileBytes = 1 << 30
	// saveAgainAfter spaces the tries at writing a file to a disk that is full.
	saveAgainAfter = 5 * time.Second
)

// scope is what one of a node's copies holds, the name of its file, and the call by which others read it.
type scope struct {
	kinds func(record.Kind) bool
	file  string
	pull  wire.Method[PullRequest, PullReply]
}

var onNodes = scope{record.Kind.OnNodes, "records", wire.NewMethod[PullRequest, PullReply]("records.pull", vault.RoleNode, wire.Always)}

// ReplicaConfig is what a Replica needs.
type ReplicaConfig struct {
	Server wire.Registrar
	Log    rsm.Log // only that of a cell 0 has records
	Logger *slog.Logger
	FS     vfs.FS
	// Dirs each get a copy. The last lies outside the data folder, and so outlasts an old or empty disk (R16).
	Dirs []string
	// Map is the node's at its start, and LoggedMap reads the one in a state of Log. Both matter only after a rotation.
	Map       *site.Map
	LoggedMap func(rsm.Reader) *site.Map
}

// Replica is a node's own copy of the kinds by which it judges clients. It only ever gains writes, but for
// those of a replaced master secret: see generations.go.
// The messages that keep the map fresh carry its vector, and package settings has it pull what it lacks (R20).
type Replica struct {
	scope
	config  ReplicaConfig
	current atomic.Pointer[replicaState]
	watch   atomic.Pointer[func()]
	wake    pace.Bell

	taking      pace.Lock
	generations generations
	store       rsm.Mem
	unsaved     bool
	// exposed says that the copy outside the data folder is out of date.
	exposed atomic.Bool
}

// replicaState is a frozen copy of the store.
type replicaState struct {
	rsm.Reader
	generations
	vector *record.Vector
}

func (s *replicaState) page(wanted func(record.Kind) bool, request *PullRequest) *PullReply {
	reply := pageOf(s, wanted, request)
	reply.Generation = s.own
	return reply
}

// OpenReplica merges the files that it finds. A damaged one counts as none, since other nodes have the records too.
func OpenReplica(config ReplicaConfig) (*Replica, error) { return open(config, onNodes) }

func open(config ReplicaConfig, of scope) (*Replica, error) {
	r := &Replica{scope: of, config: config, wake: pace.NewBell(), generations: generationsOf(config.Map)}
	var found []*record.Vector
	for _, dir := range config.Dirs {
		delta, err := readFile(config.FS, dir, r.file)
		if errors.Is(err, rsm.ErrNewerFormat) {
			return nil, err
		} else if err != nil {
			config.Logger.Warn("a copy of the records cannot be read", "error", err)
		}
		records.Merge(&r.store, delta)
		found = append(found, delta.GetUpTo())
	}
	r.publish()
	for _, vector := range found {
		r.unsaved = r.unsaved || !vector.Covers(r.Vector())
		r.exposed.Store(!vector.Covers(r.Vector()))
	}
	r.pull.Handle(config.Server, func(_ context.Context, _ *vault.Identity, request *PullRequest) (*PullReply, error) {
		return r.current.Load().page(r.kinds, request), nil
	})
	config.Log.Watch(rsm.Records, func([]byte) { r.wake.Ring() })
	config.Log.Watch(rsm.Settings, func([]byte) { r.wake.Ring() }) // its records count again once it has the new secret
	return r, nil
}

// State returns the records as they are now. records.Get and records.List read it.
func (r *Replica) State() rsm.Reader { return r.current.Load() }

// Vector returns the writes that the replica has.
func (r *Replica) Vector() *record.Vector { return r.current.Load().vector }

// Lasting reports whether all that Vector has returned would outlast the data folder. If not, it tries again to make it so.
func (r *Replica) Lasting() bool {
	if r.exposed.Load() {
		r.Take(0)
	}
	return !r.exposed.Load()
}

// OnChange has changed called whenever the replica has gained a write. It must not block.
func (r *Replica) OnChange(changed func()) { r.watch.Store(&changed) }

// Run follows the log, and writes again the files that could not be written, until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	for ctx.Err() == nil {
		r.TakeLog()
		r.wake.WaitFor(ctx, pace.ToBeat(saveAgainAfter))
	}
}

// Close waits until what is being taken is on disk.
func (r *Replica) Close() error {
	r.taking.Lock()
	defer r.taking.Unlock()
	return nil
}

// TakeLog takes up all that this node has applied.
func (r *Replica) TakeLog() {
	state, release := r.config.Log.Snapshot()
	defer release()
	generation := r.generationOfLog(state)
	_ = r.takeFrom(func(request *PullRequest) (*PullReply, error) { // one snapshot cannot fail
		reply := pageOf(state, r.kinds, request)
		reply.Generation = generation
		return reply, nil
	})
}

// Pull takes up what another node's replica has.
func (r *Replica) Pull(ctx context.Context, from wire.Caller) error {
	return r.takeFrom(func(request *PullRequest) (*PullReply, error) { return call(ctx, r.pull, from, request) })
}

// takeFrom reads all the pages first, so that readers see a change whole and a silent source holds up no other.
func (r *Replica) takeFrom(from source) error {
	var pages []*record.Delta
	oldest := uint32(math.MaxUint32)
	noting := func(request *PullRequest) (*PullReply, error) {
		reply, err := from(request)
		oldest = min(oldest, reply.GetGeneration())
		return reply, err
	}
	err := transfer(r.Vector(), noting, func(page *records.Page) error {
		pages = append(pages, page.Delta)
		return nil
	})
	if err == nil {
		r.Take(oldest, pages...)
	}
	return err
}

// NewsFor returns the first page of what a replica with some vector lacks.
func (r *Replica) NewsFor(theirs *record.Vector) *record.Delta {
	page := pageOf(r.State(), r.kinds, &PullRequest{Since: theirs})
	news := &record.Delta{Records: page.Records}
	if len(page.Next) == 0 {
		news.Since, news.UpTo = theirs, page.Vector
	}
	return news
}

// Take merges pages of another copy, unless the generation of that has been replaced.
func (r *Replica) Take(generation uint32, pages ...*record.Delta) {
	r.taking.Lock()
	defer r.taking.Unlock()
	if generation < r.generations.least {
		pages = nil
	}
	changed := false
	for _, page := range pages {
		changed = records.Merge(&r.store, page) || changed
	}
	if changed || r.unsaved {
		r.save()
	}
	if changed {
		r.publish()
	}
}

func (r *Replica) publish() {
	r.current.Store(&replicaState{r.store.Clone(), r.generations, records.VectorOf(&r.store)})
	if changed := r.watch.Load(); changed != nil {
		(*changed)()
	}
}

// save comes before a change is published. A full disk keeps the change from being confirmed, and not from being used.
func (r *Replica) save() {
	all := &record.Delta{UpTo: records.VectorOf(&r.store)}
	for page, next := records.Changes(&r.store, record.AnyKind, nil, nil); ; {
		if all.Records = append(all.Records, page...); next == nil {
			break
		}
		page, next = records.Changes(&r.store, record.AnyKind, nil, next)
	}
	raw, err := all.MarshalVT()
	var last error
	for _, dir := range r.config.Dirs {
		last = summed.Write(r.config.FS, dir, r.file, append([]byte{fileVersion}, raw...))
		err = errors.Join(err, last)
	}
	r.exposed.Store(last != nil)
	if err != nil && !r.unsaved {
		r.config.Logger.Warn("a copy of the records is out of date", "error", err)
	}
	r.unsaved = err != nil
}

// readFile returns nil if there is none.
func readFile(disk vfs.FS, dir, name string) (*record.Delta, error) {
	body, err := summed.Read(disk, dir, name, maxFileBytes)
	if body == nil {
		return nil, err
	}
	delta := new(record.Delta)
	if err = rsm.CheckFormat("it", body, fileVersion); err == nil {
		err = delta.UnmarshalVT(body[1:])
	}
	if err != nil {
		return nil, fmt.Errorf("read the records in %s: %w", dir, err)
	}
	return delta, nil
}
