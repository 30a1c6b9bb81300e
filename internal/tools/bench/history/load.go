package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
)

const (
	// backupsPerSource keeps listings short. A client then goes on under a new name.
	backupsPerSource = 12
	maxHolds         = 8
	sevenYears       = 7 * 365 * 24 * time.Hour
	streamName       = "dump"
)

// known is what the clients have learnt, and aim their requests at.
type known struct {
	mu      sync.Mutex
	ids     []client.BackupID
	holds   map[client.BackupID]int // has every ID
	owners  map[client.BackupID]string
	sources []string
	cases   []string
}

func (k *known) add(id client.BackupID, source string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, ok := k.holds[id]; !ok {
		k.ids, k.holds[id], k.owners[id] = append(k.ids, id), 0, source
	}
}

// mostlyRecent picks one of the last few items, so that requests collide, or now and then any.
func mostlyRecent[T any](random *rand.Rand, items []T) T {
	reach := min(len(items), []int{3, 12, 48, len(items)}[random.IntN(4)])
	return items[len(items)-1-random.IntN(reach)]
}

// worker is one machine that backs up, and one person who acts on anybody's backups.
type worker struct {
	*run
	number int
	random *rand.Rand
	users  [3]user // by Event.Site: the prompt ones, or for a round the late
	prompt [3]user
	late   [3]user      // behind a jam
	held   atomic.Int64 // how many calls that has held in this round

	source     string
	generation int
	sizes      map[uint64]bool // of the source's attempts
	files      folder
	own        *client.Config // the source's credential, if the worker is only a machine

	connected *client.Shape     // the map that its clients started from
	prefix    string            // ends the fixed part of its sources' names
	contents  map[uint64]folder // of the source's attempts by size, if the worker redacts them
	crowd     []*worker
	earlier   []client.BackupID // the source's backups, if the worker asks for its latest
	last      *saved            // the worker's last backup, if it compares the next with that
	churning
}

func (w *worker) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)))
}

func (w *worker) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *worker) user() user { return w.users[w.random.IntN(len(w.users))] }

func (w *worker) cache() client.Cache {
	if w.simulation != nil {
		return w.simulation.Cache()
	}
	return client.CacheFolder{Path: filepath.Join(w.scratch, "cache"), Bytes: 16 << 20}
}

// specialists are the jobs of the workers that come after the clients and the machines.
func specialists() []func(*worker, context.Context) error {
	return []func(*worker, context.Context) error{
		(*worker).crowdIn, (*worker).crowdIn, (*worker).answerCase, (*worker).answerCase, (*worker).answerCase,
		(*worker).backUpUnderPolicy, (*worker).backUpLarge, (*worker).tryRoles, (*worker).backUpHeld,
		(*worker).backUpWide, (*worker).backUpHoard, (*worker).backUpInterrupted, (*worker).backUpGuarded, (*worker).probeCleanup, (*worker).revokeInUse,
		(*worker).checkUnderLoad, (*worker).steward, (*worker).steward, (*worker).outliveAPolicy,
	}
}

// reconnect gives the worker new clients if the configs have changed. Every other worker has a cache, and more of those with large trees.
func (w *worker) reconnect() (err error) {
	if w.connected == w.shape.Load() {
		return nil
	}
	w.disconnect()
	w.connected = w.shape.Load()
	options := client.Options{Cache: client.NoCache{}}
	if w.number%2 == 0 || w.options.Trees > 0 && w.number%4 == 1 {
		options.Cache = w.cache()
	}
	for site := 0; site < len(w.users) && err == nil; site++ {
		if w.prompt[site], err = w.connect(site, options); err == nil {
			w.late[site], err = w.connect(site, client.Options{Cache: options.Cache, Network: w.jam()})
		}
	}
	w.users = w.prompt
	return err
}

func (w *worker) disconnect() {
	w.errands.Wait()
	for _, u := range slices.Concat(w.prompt[:], w.late[:]) {
		if u.Client != nil {
			u.Close()
		}
	}
}

// work makes requests until stop ends. The one that is running then is finished.
func (w *worker) work(ctx, stop context.Context) (err error) {
	defer w.disconnect()
	for err == nil && stop.Err() == nil {
		if err = w.reconnect(); err != nil {
			return err
		}
		ctx := ctx
		if w.users = w.prompt; w.options.Churn == 0 && w.oneIn(cmp.Or(w.options.LateOneIn, 6)) {
			w.held.Store(0)
			w.users, ctx = w.late, context.WithValue(ctx, jammed{}, true)
		}
		switch special := w.number - w.options.Clients - w.options.Machines; {
		case special >= 0:
			err = w.jobs[special](w, ctx)
			sleep(stop, w.between(0, 8*w.options.Pause+1))
		case w.number == 0:
			w.gc(ctx, w.user())
		case w.number >= w.options.Clients:
			err = w.nightly(ctx)
		default:
			err = w.act(ctx)
		}
		sleep(stop, w.between(0, 2*w.options.Pause+1))
	}
	return err
}

func (w *worker) act(ctx context.Context) error {
	roll := w.random.IntN(100)
	w.known.mu.Lock()
	if len(w.known.ids) == 0 || roll < 28 {
		w.known.mu.Unlock()
		if w.number%3 == 0 {
			return w.backUpStream(ctx)
		}
		return w.backUpFolder(ctx)
	}
	id, source := mostlyRecent(w.random, w.known.ids), mostlyRecent(w.random, w.known.sources)
	holds := w.known.holds[id]
	place := roll >= 90 && roll < 94 && holds < maxHolds
	if place {
		w.known.holds[id]++
	}
	w.known.mu.Unlock()

	switch {
	case roll < 46:
		_ = w.read(ctx, w.user(), id, 0) // its answer is in the record, as are those below
	case roll < 49:
		return w.restore(ctx, w.user(), id)
	case roll < 51:
		w.eraseWhileReading(ctx, id)
	case roll < 68:
		_, _ = w.list(ctx, w.user(), source)
	case roll < 83:
		w.change(ctx, w.user(), &Event{Verb: verbErase, ID: id})
	case roll < 90:
		w.change(ctx, w.user(), &Event{Verb: verbLock, ID: id, Lock: w.lockSpan()})
		w.change(ctx, w.user(), &Event{Verb: verbErase, ID: id})
	case place:
		hold := fmt.Sprint("hold-", holds)
		w.change(ctx, w.user(), &Event{Verb: verbHold, ID: id, Hold: hold})
		if !w.oneIn(4) {
			w.change(ctx, w.user(), &Event{Verb: verbErase, ID: id})
			w.change(ctx, w.user(), &Event{Verb: verbRelease, ID: id, Hold: hold})
		}
	default:
		w.change(ctx, w.user(), &Event{Verb: verbRelease, ID: id, Hold: fmt.Sprint("hold-", w.random.IntN(max(1, holds)))})
	}
	return nil
}

// eraseWhileReading erases a backup while a restore of it stands still, at times for longer than a lease.
func (w *worker) eraseWhileReading(ctx context.Context, id client.BackupID) {
	var reading sync.WaitGroup
	reader, pause := w.user(), w.between(100*time.Millisecond, 7*time.Second)
	reading.Go(func() { _ = w.read(ctx, reader, id, pause) })
	sleep(ctx, w.between(0, 200*time.Millisecond))
	w.change(ctx, w.user(), &Event{Verb: verbErase, ID: id})
	reading.Wait()
}

func (w *worker) lockSpan() time.Duration {
	if w.oneIn(4) {
		return sevenYears
	}
	return w.between(time.Second, 12*time.Second)
}

// shared returns one of a few blocks that all clients use for a while. Each pool has its own.
func (w *worker) shared(pool uint64, size int) []byte {
	number := uint64(w.now()/(20*time.Second))*4 + w.random.Uint64N(16)
	return block(w.salt, pool<<32|number, size)
}

func (r *run) sourcesOf(prefix string) string {
	return fmt.Sprintf("history-%08x-%s", uint32(r.salt), prefix)
}

func (w *worker) nextSource() string {
	if w.source != "" && len(w.sizes) < backupsPerSource {
		return w.source
	}
	w.generation++
	w.source, w.sizes, w.files = fmt.Sprintf("%s%d-%d", w.sourcesOf(w.prefix), w.number, w.generation), map[uint64]bool{}, folder{}
	w.known.mu.Lock()
	defer w.known.mu.Unlock()
	w.known.sources = append(w.known.sources, w.source)
	return w.source
}

// pad grows one of the files until their size is new for the source.
func (w *worker) pad(path string) *Event {
	size, _ := w.files.measure()
	extra := uint64(0)
	for w.sizes[size+extra] {
		extra++
	}
	w.files.put(path, append(bytes.Clone(w.files[path].Data), make([]byte, extra)...))
	e := &Event{Verb: verbBackup, Source: w.source}
	e.Bytes, e.Digest = w.files.measure()
	w.sizes[e.Bytes] = true
	return e
}

// backUpFolder changes a few files and leaves the rest to be inherited from the parent.
func (w *worker) backUpFolder(ctx context.Context) error {
	w.nextSource()
	for range 1 + w.random.IntN(4) {
		switch path := fmt.Sprintf("dir%d/file%d", w.random.IntN(3), w.random.IntN(4)); w.random.IntN(4) {
		case 0:
			delete(w.files, path)
		case 1:
			w.files.put(path, block(w.salt, w.random.Uint64(), w.random.IntN(20<<10)))
		default:
			w.files.put(path, w.shared(1, 12<<10))
		}
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	e := w.pad("stamp")
	w.protect(e)
	err := w.backUp(ctx, w.user(), e, client.FromFS(w.files))
	if e.Answer == done && e.Lock > 0 {
		w.change(ctx, w.user(), &Event{Verb: verbErase, ID: e.ID})
	}
	return err
}

// protect gives some backups a lock, and some a retention.
func (w *worker) protect(e *Event) {
	if w.oneIn(5) {
		e.Lock = w.lockSpan()
	}
	if w.oneIn(2) {
		e.Keep = w.between(time.Second, 15*time.Second)
	}
}

// backUpStream saves blocks that only short-lived backups have, and most often erases them
// at once. So other streams meet these chunks while cleanup condemns and reclaims them.
func (w *worker) backUpStream(ctx context.Context) error {
	w.nextSource()
	var data []byte
	for range 1 + w.random.IntN(3) {
		data = append(data, w.shared(2, 16<<10)...)
	}
	large := w.oneIn(25)
	if large {
		data = append(block(w.salt, 3<<32|w.random.Uint64N(3), w.scaled(5<<20)), data...)
	}
	w.files = folder{}
	w.files.put(streamName, data)
	e := w.pad(streamName)
	e.Keep = w.between(2*time.Second, 6*time.Second)
	var pause time.Duration
	if e.Slow = large || w.oneIn(10); e.Slow {
		pause = w.between(0, 3*time.Second)
	}
	end := io.EOF
	if e.Killed = w.oneIn(30); e.Killed {
		end = errors.New("the dump failed")
	}
	stream := io.MultiReader(bytes.NewReader(w.files[streamName].Data), readerFunc(func([]byte) (int, error) {
		sleep(ctx, pause)
		return 0, end
	}))
	err := w.backUp(ctx, w.user(), e, client.Stream(streamName, stream))
	if e.Answer == done && !w.oneIn(4) {
		_ = w.read(ctx, w.user(), e.ID, 0) // its answer is in the record
		defer w.watch(ctx)()
		w.change(ctx, w.user(), &Event{Verb: verbErase, ID: e.ID})
	}
	return err
}

// backUp makes a backup, now and then with a client that dies at about the time of its commit.
func (w *worker) backUp(ctx context.Context, u user, e *Event, input client.Input) (err error) {
	life := ctx
	if w.oneIn(40) {
		var kill context.CancelFunc
		life, kill = context.WithTimeout(ctx, w.between(0, 300*time.Millisecond))
		defer kill()
		if u, err = w.connect(u.site, client.Options{Cache: []client.Cache{client.NoCache{}, w.cache()}[w.random.IntN(2)], Network: mortal{w.network(), life}}); err != nil {
			return err
		}
		defer u.Close()
		e.Killed = true
	}
	defer w.watch(ctx)()
	e.Site = u.site
	options := client.BackupOptions{Source: e.Source, Lock: client.Span{Duration: e.Lock}, Keep: client.Span{Duration: e.Keep}}
	_ = w.call(life, e, func(ctx context.Context) error { // its answer is in the record
		saved, err := u.Backup(ctx, input, options)
		if err == nil {
			e.ID, e.NewBytes, e.Retries = saved.ID, saved.NewBytes, saved.Retries
		}
		return err
	})
	if e.Answer == done {
		w.known.add(e.ID, e.Source)
	}
	return nil
}

// watch, now and then, lists the worker's source at one site after the other until it is
// stopped. That looks into the moments when only one site knows of a change.
func (w *worker) watch(ctx context.Context) (stop func()) {
	if !w.oneIn(6) {
		return func() {}
	}
	var watching sync.WaitGroup
	until, cancel := context.WithCancel(ctx)
	watching.Go(func() {
		for n := 0; until.Err() == nil; n++ {
			_, _ = w.list(ctx, w.users[1+n%2], w.source) // its answer is in the record
			sleep(until, time.Duration(n/2)*time.Millisecond)
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}
