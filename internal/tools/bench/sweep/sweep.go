// Package sweep races a crowd of open uploads against cleanup, for the same chunks.
//
// Each round stores some files, opens every upload, and lets them all go at once to
// back those files up again. In the racing round the files' only backups are erased
// first, and the uploads go when cleanup has condemned their chunks and is about to
// reclaim them. Every backup that commits is restored from both sites.
//
// The cluster may first be filled with a Store of any size. A tenth of it is then erased with the
// files' backups, and each file begins with a piece of that tenth.
package sweep

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	maxUploads = 1_000_000
	// clientsPerSite share the uploads, each over one connection to a cell.
	clientsPerSite = 32
	openingAtOnce  = 1024
	checksAtOnce   = 512
	filesPerSeed   = 1000
	// One upload in popularOneIn wants one of the first few files, so rescues collide.
	popularOneIn = 10
	popularFiles = 16
	// keep lets what the benchmark leaves behind expire.
	keep = 24 * time.Hour
	// rateLimit is never reached. A backup that has one opens an upload of its own, which cleanup must wait for.
	// A small one holds nothing until its Save, so its chunks would be reclaimed before the race began.
	rateLimit = 1 << 40
)

// Result compares the two rounds.
type Result struct {
	Uploads int `json:"uploads"`
	// Quiet hits live chunks with no cleanup running. Racing hits condemned ones.
	Quiet   Round   `json:"quiet"`
	Racing  Round   `json:"racing"`
	Cleanup Cleanup `json:"cleanup"`
}

// Options describe a run.
type Options struct {
	Store   *Store
	Uploads int
	// Pause passes between the erasures and the start of cleanup.
	Pause time.Duration
	// Log gets a sentence at each step.
	Log func(format string, args ...any)
}

// Round is what became of one crowd of uploads.
type Round struct {
	// Rescued counts chunks, at each site.
	Rescued [vault.Sites]uint64 `json:"rescued_chunks"`
	// Misses counts the backups that had to send more than their tree, and ResentBytes all that they sent.
	Misses      int    `json:"misses"`
	ResentBytes uint64 `json:"resent_bytes"`
	Failed      int    `json:"failed_backups"`
	Damaged     int    `json:"damaged_backups"`
	// From when the uploads are let go until each is committed.
	P50   float64 `json:"p50_seconds"`
	P99   float64 `json:"p99_seconds"`
	Worst float64 `json:"worst_seconds"`

	firstError error
}

// Err says whether any backup failed or came back wrong.
func (r *Result) Err() error {
	failed, damaged := r.Quiet.Failed+r.Racing.Failed, r.Quiet.Damaged+r.Racing.Damaged
	if failed+damaged == 0 {
		return nil
	}
	return vault.Errorf(vault.Failed, "%d backups failed and %d did not restore: %v", failed, damaged, errors.Join(r.Quiet.firstError, r.Racing.firstError))
}

// Connect returns some clients for each site, in turn. The config must hold every role, for any source.
func Connect(config *client.Config, perSite int) (clients []*client.Client, closeAll func(), err error) {
	closeAll = func() {
		for _, c := range clients {
			c.Close()
		}
	}
	for i := range vault.Sites * perSite {
		c, err := client.New(config, client.Options{Site: config.Map.Sites[i%vault.Sites].Name, Cache: cache.None{}})
		if err != nil {
			closeAll()
			return nil, nil, err
		}
		clients = append(clients, c)
	}
	return clients, closeAll, nil
}

// Run fills in what the cluster lacks of the store, and plays both rounds.
func Run(ctx context.Context, config *client.Config, options Options) (*Result, error) {
	if options.Uploads < 1 || options.Uploads > maxUploads {
		return nil, vault.Errorf(vault.Invalid, "the benchmark takes 1 to %d uploads", maxUploads)
	}
	clients, closeAll, err := Connect(config, clientsPerSite)
	if err != nil {
		return nil, err
	}
	defer closeAll()
	filled, err := options.Store.Fill(ctx, Share{Of: 1, AtOnce: runtime.GOMAXPROCS(0)}, clients[:vault.Sites]...)
	if err != nil {
		return nil, err
	}
	if filled.Streams > 0 {
		options.Log("Stored %d chunks in %.1f s.", filled.Chunks, filled.Seconds)
	}
	result := &Result{Uploads: options.Uploads}
	for _, figures := range []*Round{&result.Quiet, &result.Racing} {
		r := &round{Round: figures, Options: options, uploads: make([]upload, options.Uploads)}
		r.crowd = crowd{contents{rand.Uint64(), options.Store, figures == &result.Racing}, clients}
		if err := r.play(ctx, &result.Cleanup); err != nil {
			return nil, err
		}
	}
	// The uploads rescue their pieces. Random bytes and the streams' trees are reclaimed too, which is why this is only a bound.
	doomed := options.Store.doomedChunks()
	if least := doomed - min(doomed, uint64(options.Uploads*pieceChunks)); slices.Min(result.Cleanup.Reclaimed[:]) < least {
		return nil, vault.Errorf(vault.Failed, "the sites reclaimed %v chunks, and each should have at least %d", result.Cleanup.Reclaimed, least)
	}
	return result, nil
}

// crowd backs up numbered files, and restores them.
type crowd struct {
	contents
	clients []*client.Client
}

type round struct {
	*Round
	Options
	crowd
	uploads []upload
}

type upload struct {
	file   int
	saved  *client.BackupResult
	doneAt time.Time
	err    error
}

func (r *crowd) backUp(ctx context.Context, kind string, number int, from client.FS) (*client.BackupResult, error) {
	options := client.BackupOptions{Source: fmt.Sprintf("sweep-%x-%s-%d", r.salt, kind, number), Keep: client.Span{Duration: keep}, BytesPerSecond: rateLimit}
	return r.clients[number%len(r.clients)].Backup(ctx, client.FromFS(from), options)
}

func (r *round) play(ctx context.Context, cleanup *Cleanup) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seeds, err := r.seed(ctx)
	if err != nil {
		return err
	}
	gate := make(chan struct{})
	r.open(ctx, gate, &running)
	r.Log("The uploads are open.")
	before, err := r.clients[0].QuickStatus(ctx)
	if err != nil {
		return err
	}
	var released time.Time
	release := func() {
		released = time.Now()
		close(gate)
	}
	if !r.doomed {
		release()
	} else if err := r.race(ctx, seeds, cleanup, release); err != nil {
		return err
	}
	running.Wait()
	if r.doomed {
		// Whatever a faulty cleanup had only condemned must be gone before the restores.
		if _, err := collect(ctx, r.clients[0]); err != nil {
			return err
		}
	}
	return r.count(ctx, before, released)
}

// seed stores every file, in backups of their own.
func (r *round) seed(ctx context.Context) ([]client.BackupID, error) {
	seeds := make([]client.BackupID, (len(r.uploads)+filesPerSeed-1)/filesPerSeed)
	return seeds, stage.Each(ctx, seeds, clientsPerSite, func(ctx context.Context, i int, _ client.BackupID) error {
		first := i * filesPerSeed
		saved, err := r.backUp(ctx, "seed", i, files{r.contents, first, min(filesPerSeed, len(r.uploads)-first)})
		if err == nil {
			seeds[i] = saved.ID
		}
		return err
	})
}

// open returns when every upload has begun and waits at the gate, or has failed.
func (r *round) open(ctx context.Context, gate <-chan struct{}, running *sync.WaitGroup) {
	opening := make(chan struct{}, openingAtOnce)
	for i := range r.uploads {
		u := &r.uploads[i]
		if u.file = i; i%popularOneIn == popularOneIn-1 {
			u.file = rand.N(min(popularFiles, len(r.uploads)))
		}
		opening <- struct{}{}
		arrived := sync.OnceFunc(func() { <-opening })
		running.Go(func() {
			defer arrived()
			u.saved, u.err = r.backUp(ctx, "upload", i, gated{files{r.contents, u.file, 1}, ctx, arrived, gate})
			u.doneAt = time.Now()
		})
	}
	for range openingAtOnce {
		opening <- struct{}{}
	}
}

// race erases the seeds and a tenth of the store, and runs cleanup.
func (r *round) race(ctx context.Context, seeds []client.BackupID, cleanup *Cleanup, condemned func()) error {
	streams, err := r.Store.doomed(ctx, r.clients[0])
	if err != nil {
		return err
	}
	erased := slices.Concat(seeds, streams)
	err = stage.Each(ctx, erased, checksAtOnce, func(ctx context.Context, _ int, id client.BackupID) error {
		_, err := r.clients[0].Erase(ctx, id)
		return err
	})
	if err != nil {
		return err
	}
	r.Log("Erased %d backups. Cleanup starts in %s.", len(erased), r.Pause)
	pace.Sleep(ctx, r.Pause)
	if err := (&cleaner{Cleanup: cleanup, admin: r.clients[0], log: r.Log}).run(ctx, condemned); err != nil {
		return err
	}
	return stage.Each(ctx, erased, checksAtOnce, func(ctx context.Context, _ int, id client.BackupID) error {
		for _, from := range r.clients[:vault.Sites] {
			err := from.Read(ctx, id, client.ReadOptions{}, func(*client.Entry, io.Reader) error { return errors.New("it can be read") })
			if !errors.Is(err, client.NotFound) {
				return vault.Errorf(vault.Failed, "backup %s was erased, but: %v", id, err)
			}
		}
		return nil
	})
}

func (r *round) count(ctx context.Context, before *client.Status, released time.Time) error {
	after, err := r.clients[0].QuickStatus(ctx)
	if err != nil {
		return err
	}
	for at := range r.Rescued {
		r.Rescued[at] = after.Sites[at].RescuedChunks - before.Sites[at].RescuedChunks
	}
	var seconds []float64
	for _, u := range r.uploads {
		if u.err != nil {
			r.Failed++
			continue
		}
		seconds = append(seconds, u.doneAt.Sub(released).Seconds())
		if u.saved.NewBytes > treeBytes {
			r.Misses++
			r.ResentBytes += u.saved.NewBytes
		}
	}
	r.P50, r.P99, r.Worst = percentiles(seconds)
	r.Log("%d uploads failed. The others took %.2f s at the median, and %.2f s at the p99.", r.Failed, r.P50, r.P99)
	r.Damaged, r.firstError = r.restoreAll(ctx, r.uploads)
	return ctx.Err()
}

func percentiles(seconds []float64) (p50, p99, worst float64) {
	if slices.Sort(seconds); len(seconds) == 0 {
		return 0, 0, 0
	}
	return seconds[len(seconds)/2], seconds[len(seconds)*99/100], seconds[len(seconds)-1]
}

// restoreAll counts the saved backups that either site does not give back. The error is that of one which failed in either way.
func (r *crowd) restoreAll(ctx context.Context, uploads []upload) (damaged int, first error) {
	var mu sync.Mutex
	ended := stage.Each(ctx, uploads, checksAtOnce, func(ctx context.Context, i int, u upload) error {
		err := u.err
		for at := 0; at < vault.Sites && err == nil; at++ {
			err = r.restore(ctx, r.clients[(i+at)%len(r.clients)], u)
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil && u.err == nil {
			damaged++
		}
		first = cmp.Or(first, err)
		return nil
	})
	return damaged, cmp.Or(first, ended)
}

func (r *crowd) restore(ctx context.Context, from *client.Client, u upload) error {
	var got bytes.Buffer
	err := from.Read(ctx, u.saved.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) (err error) {
		if e.Kind == client.File {
			_, err = got.ReadFrom(content)
		}
		return err
	})
	if err == nil && !bytes.Equal(got.Bytes(), r.content(u.file)) {
		err = fmt.Errorf("backup %s differs from what was backed up", u.saved.ID)
	}
	return err
}
