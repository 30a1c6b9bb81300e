// Package stage puts generated machines in front of a real cluster. Each machine
// has its own credential and cache, and opens a new connection for every job.
package stage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
)

// Stage is a fleet and the cluster that it backs up to.
type Stage struct {
	*Cluster
	Fleet *fleet.Fleet
	// Sites holds a client with every role for each site.
	Sites [vault.Sites]*client.Client
	// SecondAway makes every backup go to the first site, and fail unless it is parked there.
	SecondAway bool

	configs []*config.Client
	caches  []memoryCache
}

// New gives each machine its credential.
func New(ctx context.Context, cluster *Cluster, machines *fleet.Fleet) (*Stage, error) {
	count := len(machines.Machines)
	s := &Stage{Cluster: cluster, Fleet: machines, caches: make([]memoryCache, count)}
	for at := range s.Sites {
		var err error
		if s.Sites[at], err = client.New(s.Config, client.Options{Site: s.SiteName(at), Cache: cache.None{}}); err != nil {
			return nil, err
		}
	}
	sources := make([]string, count)
	for _, m := range machines.Machines {
		sources[m.Number] = m.Name
	}
	var err error
	s.configs, err = cluster.issueAll(ctx, sources)
	return s, err
}

// Close ends the stage's own connections.
func (s *Stage) Close() {
	for _, c := range s.Sites {
		c.Close()
	}
}

// SiteName returns a site's name.
func (s *Stage) SiteName(at int) string { return s.Config.Map.Sites[at].Name }

// ConfigOf returns a machine's own config.
func (s *Stage) ConfigOf(m *fleet.Machine) *config.Client { return s.configs[m.Number] }

// ForgetSessions makes a machine's next connection need a full handshake.
func (s *Stage) ForgetSessions(m *fleet.Machine) {
	own := s.ConfigOf(m)
	sessions := own.Trust.NewSessions(own.Credential, 0, nil, nil)
	for at := range vault.Site(vault.Sites) {
		s.caches[m.Number].remove(sessions.Name(at))
	}
}

// Saved is an acknowledged backup, and what it must restore to.
type Saved struct {
	ID      client.BackupID
	Machine *fleet.Machine
	Digest  fleet.Digest
	Locked  bool
	Erased  bool
}

// BackUp runs one machine's backup as that machine would. It leaves Saved.Digest to the caller.
func (s *Stage) BackUp(ctx context.Context, turn fleet.Turn) (*client.BackupResult, error) {
	m := turn.Machine
	s.caches[m.Number].age()
	if s.SecondAway {
		turn.Site = 0
	}
	c, err := client.New(s.configs[m.Number], client.Options{Site: s.SiteName(turn.Site), Cache: &s.caches[m.Number]})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	options := client.BackupOptions{Source: m.Name, Park: s.SecondAway}
	if turn.Lock {
		options.Lock = client.Span{Years: 7}
	}
	result, err := c.Backup(ctx, client.FromFS(m), options)
	if s.SecondAway && err == nil {
		err = errors.New("it was called saved while a site was away")
	}
	if parked := s.SecondAway && errors.Is(err, client.OneSite); err != nil && !parked {
		return nil, fmt.Errorf("back up %s: %w", m.Name, err)
	}
	return result, nil
}

// Verify restores a backup into memory, and fails if any path or byte differs.
func Verify(ctx context.Context, from *client.Client, saved *Saved, options client.ReadOptions) (bytes int64, err error) {
	var digest fleet.Digest
	err = from.Read(ctx, saved.ID, options, func(e *client.Entry, content io.Reader) error {
		if e.Kind != client.File {
			return nil
		}
		n, err := digest.Add(e.Path, content)
		bytes += n
		return err
	})
	if err == nil && digest != saved.Digest {
		err = errors.New("it differs from what was backed up")
	}
	if err != nil {
		return bytes, fmt.Errorf("restore %s of %s: %w", saved.ID, saved.Machine.Name, err)
	}
	return bytes, nil
}

// Each starts the items in order, so many at once, and stops at the first error.
func Each[T any](ctx context.Context, items []T, atOnce int, do func(ctx context.Context, i int, item T) error) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(atOnce, len(items)) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < len(items); i = int(next.Add(1)) - 1 {
				if err := errors.Join(ctx.Err(), do(ctx, i, items[i])); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// AwaitMultiple returns when the clock next shows a multiple of every, or at once if that is zero.
func AwaitMultiple(ctx context.Context, every time.Duration) {
	if every > 0 {
		pace.Sleep(ctx, every-time.Duration(time.Now().UnixNano())%every)
	}
}

// memoryCache stands for a machine's cache folder. It keeps what the last two backups used.
type memoryCache struct {
	mu         sync.Mutex
	now, older []cached
}

type cached struct {
	key   [32]byte
	value []byte
}

func (c *memoryCache) age() { c.now, c.older = nil, c.now }

func (c *memoryCache) remove(key [32]byte) {
	c.now = slices.DeleteFunc(c.now, func(one cached) bool { return one.key == key })
}

func (c *memoryCache) Get(key [32]byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, kept := range [][]cached{c.now, c.older} {
		for _, one := range kept {
			if one.key == key {
				return one.value
			}
		}
	}
	return nil
}

func (c *memoryCache) Put(key [32]byte, value []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = append(c.now, cached{key, value})
}
