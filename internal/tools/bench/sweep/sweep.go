// Package sweep races a crowd of open uploads against cleanup, for the same chunks.
//
// Each round stores some files, opens every upload, and lets them all go at once to
// back those files up again. In the racing round the files' only backups are erased
// first, and the uploads go when cleanup has condemned their chunks and is about to
// reclaim them. Every backup that commits is restored from both sites.
package sweep

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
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
	statusEvery  = 20 * time.Millisecond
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
	Quiet  Round `json:"quiet"`
	Racing Round `json:"racing"`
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
	P50 float64 `json:"p50_seconds"`
	P99 float64 `json:"p99_seconds"`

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

// Run plays both rounds. The config must hold every role, for any source.
func Run(ctx context.Context, config *client.Config, uploads int) (result *Result, err error) {
	if uploads < 1 || uploads > maxUploads {
		return nil, vault.Errorf(vault.Invalid, "the benchmark takes 1 to %d uploads", maxUploads)
	}
	clients := make([]*client.Client, vault.Sites*clientsPerSite)
	for i := range clients {
		if clients[i], err = client.New(config, client.Options{Site: config.Map.Sites[i%vault.Sites].Name, Cache: cache.None{}}); err != nil {
			return nil, err
		}
		defer clients[i].Close()
	}
	result = &Result{Uploads: uploads}
	for _, figures := range []*Round{&result.Quiet, &result.Racing} {
		r := &round{Round: figures, clients: clients, salt: rand.Uint64(), uploads: make([]upload, uploads)}
		if err := r.play(ctx, figures == &result.Racing); err != nil {
			return nil, err
		}
	}
	return result, nil
}

type round struct {
	*Round
	clients []*client.Client
	salt    uint64
	uploads []upload
}

type upload struct {
	file   int
	saved  *client.BackupResult
	doneAt time.Time
	err    error
}

func (r *round) backUp(ctx context.Context, kind string, number int, from client.FS) (*client.BackupResult, error) {
	options := client.BackupOptions{Source: fmt.Sprintf("sweep-%x-%s-%d", r.salt, kind, number), Keep: client.Span{Duration: keep}, BytesPerSecond: rateLimit}
	return r.clients[number%len(r.clients)].Backup(ctx, client.FromFS(from), options)
}

func (r *round) play(ctx context.Context, racing bool) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	seeds, err := r.seed(ctx)
	if err != nil {
		return err
	}
	gate := make(chan struct{})
	r.open(ctx, gate, &running)
	before, err := r.clients[0].Status(ctx)
	if err == nil && racing {
		err = r.condemn(ctx, seeds, func() {
			running.Go(func() {
				if _, err := r.clients[0].GC(ctx); err != nil {
					fail(err)
				}
			})
		})
	}
	if err != nil {
		return err
	}
	released := time.Now()
	close(gate)
	running.Wait()
	if racing && ctx.Err() == nil {
		// Whatever a faulty cleanup had only condemned must be gone before the restores.
		_, err = r.clients[0].GC(ctx)
	}
	if err := errors.Join(context.Cause(ctx), err); err != nil {
		return err
	}
	return r.count(ctx, before, released)
}

// seed stores every file, in backups of their own.
func (r *round) seed(ctx context.Context) ([]client.BackupID, error) {
	seeds := make([]client.BackupID, (len(r.uploads)+filesPerSeed-1)/filesPerSeed)
	return seeds, stage.Each(ctx, seeds, clientsPerSite, func(ctx context.Context, i int, _ client.BackupID) error {
		first := i * filesPerSeed
		saved, err := r.backUp(ctx, "seed", i, files{r.salt, first, min(filesPerSeed, len(r.uploads)-first)})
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
			u.saved, u.err = r.backUp(ctx, "upload", i, gated{files{r.salt, u.file, 1}, ctx, arrived, gate})
			u.doneAt = time.Now()
		})
	}
	for range openingAtOnce {
		opening <- struct{}{}
	}
}

// condemn erases the seeds, starts cleanup, and returns when both sites have ended a cycle.
func (r *round) condemn(ctx context.Context, seeds []client.BackupID, startCleanup func()) error {
	err := stage.Each(ctx, seeds, checksAtOnce, func(ctx context.Context, _ int, id client.BackupID) error {
		_, err := r.clients[0].Erase(ctx, id)
		return err
	})
	if err != nil {
		return err
	}
	before, err := r.clients[0].Status(ctx)
	if err != nil {
		return err
	}
	for startCleanup(); pace.Sleep(ctx, statusEvery); {
		now, err := r.clients[0].Status(ctx)
		if err != nil || now.Sites[0].CleanupCycle > before.Sites[0].CleanupCycle && now.Sites[1].CleanupCycle > before.Sites[1].CleanupCycle {
			return err
		}
	}
	return context.Cause(ctx)
}

func (r *round) count(ctx context.Context, before *client.Status, released time.Time) error {
	after, err := r.clients[0].Status(ctx)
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
	if slices.Sort(seconds); len(seconds) > 0 {
		r.P50, r.P99 = seconds[len(seconds)/2], seconds[len(seconds)*99/100]
	}
	return r.restoreAll(ctx)
}

func (r *round) restoreAll(ctx context.Context) error {
	var mu sync.Mutex
	return stage.Each(ctx, r.uploads, checksAtOnce, func(ctx context.Context, i int, u upload) error {
		err := u.err
		for at := 0; at < vault.Sites && err == nil; at++ {
			err = r.restore(ctx, r.clients[(i+at)%len(r.clients)], u)
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil && u.err == nil {
			r.Damaged++
		}
		if r.firstError == nil {
			r.firstError = err
		}
		return nil
	})
}

func (r *round) restore(ctx context.Context, from *client.Client, u upload) error {
	var got bytes.Buffer
	err := from.Read(ctx, u.saved.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) (err error) {
		if e.Kind == client.File {
			_, err = got.ReadFrom(content)
		}
		return err
	})
	if err == nil && !bytes.Equal(got.Bytes(), files{salt: r.salt}.content(u.file)) {
		err = fmt.Errorf("backup %s differs from what was backed up", u.saved.ID)
	}
	return err
}
