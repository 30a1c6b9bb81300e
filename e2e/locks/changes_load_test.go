//go:build unix

package locks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// contested is one backup, and what its client was told about it.
type contested struct {
	id          client.BackupID
	content     []byte
	expires     bool
	lock, erase error
}

func (b *contested) String() string {
	return fmt.Sprintf("backup %s (expires: %v; lock: %v; erase: %v)", b.id, b.expires, b.lock, b.erase)
}

var errNotAsked = errors.New("not asked")

// contest makes a backup and sends a lock, an erasure, both or neither, each to any site.
func contest(t *testing.T, sites []*client.Client, random *rand.Rand, source string) *contested {
	ctx := t.Context()
	b := &contested{content: e2e.RandomBytes(random.Uint64N(50), 3000), expires: random.IntN(4) == 0, lock: errNotAsked, erase: errNotAsked}
	options := client.BackupOptions{Source: source}
	if b.expires {
		options.Keep.Duration = time.Second
	}
	made, err := sites[random.IntN(2)].Backup(ctx, client.Stream("file", bytes.NewReader(b.content)), options)
	if err != nil {
		assert.Contains(t, []vault.Kind{vault.Unavailable, vault.Unknown}, vault.KindOf(err), err)
		return nil
	}
	b.id = made.ID
	var asking sync.WaitGroup
	if locker := sites[random.IntN(2)]; random.IntN(2) == 0 {
		asking.Go(func() { _, b.lock = locker.Lock(ctx, b.id, client.Span{Duration: time.Hour}) })
	}
	if eraser := sites[random.IntN(2)]; random.IntN(2) == 0 {
		asking.Go(func() {
			if _, b.erase = eraser.Erase(ctx, b.id); b.erase == nil {
				for _, site := range sites {
					assert.Error(t, site.WriteFile(ctx, io.Discard, b.id, "file", client.ReadOptions{}), "an erased backup was restored")
				}
			}
		})
	}
	asking.Wait()
	return b
}

// mustExist and mustBeGone are both false where the answers leave it open.
func (b *contested) mustExist() bool {
	return b.lock == nil || !b.expires && b.erase != nil && !errors.Is(b.erase, client.Unknown)
}

func (b *contested) mustBeGone() bool {
	return b.erase == nil || errors.Is(b.erase, client.NotFound) || b.expires && b.lock != nil && !errors.Is(b.lock, client.Unknown)
}

func listAll(ctx context.Context, site *client.Client) (all map[client.BackupID]client.Listing, settled bool) {
	all = map[client.BackupID]client.Listing{}
	for listing, err := range site.List(ctx, "") {
		if err != nil || listing.Unconfirmed {
			return nil, false
		}
		all[listing.ID] = *listing
	}
	return all, true
}

func TestPromises2And3_ChangesUnderLoadWhileNodesAndTheLinkFail(t *testing.T) {
	t.Parallel()
	c := e2e.StartBusyCluster(t, "--max-skew", "1s", "--wan-rtt", "10ms")
	var sites []*client.Client
	for _, name := range e2e.BothSites {
		site, err := client.Open(c.Config, client.Options{Site: name, Cache: client.NoCache{}})
		require.NoError(t, err)
		defer site.Close()
		sites = append(sites, site)
	}
	var (
		record  = make([][]*contested, 32)
		working sync.WaitGroup
	)
	running, stop := context.WithCancel(t.Context())
	defer working.Wait()
	defer stop()
	for worker := range record {
		working.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(worker))); running.Err() == nil; {
				if b := contest(t, sites, random, fmt.Sprint("machine-", worker)); b != nil {
					record[worker] = append(record[worker], b)
				}
			}
		})
	}
	during := func(lasts time.Duration, fault, repair string, target ...string) {
		time.Sleep(2 * time.Second)
		c.Dev(fault, target...)
		time.Sleep(lasts)
		c.Dev(repair, target...)
	}
	time.Sleep(3 * time.Second) // until the first leaders have waited their lease out
	during(2*time.Second, "kill", "start", c.LeaderOf("east"))
	during(3*time.Second, "pause", "resume", c.LeaderOf("west"))
	during(time.Second, "cut", "heal")
	during(18*time.Second, "cut", "heal") // long enough for clients to give up
	during(time.Second, "kill", "start", "west")
	time.Sleep(2 * time.Second)
	stop()
	working.Wait()
	checkContests(t, sites, record)
}

func checkContests(t *testing.T, sites []*client.Client, record [][]*contested) {
	var listed map[client.BackupID]client.Listing
	e2e.Eventually(t, "the sites to agree, and what is due to expire", func() bool {
		east, eastSettled := listAll(t.Context(), sites[0])
		west, westSettled := listAll(t.Context(), sites[1])
		for _, listing := range east {
			eastSettled = eastSettled && (listing.KeepUntil.IsZero() || !listing.LockedUntil.IsZero())
		}
		listed = east
		return eastSettled && westSettled && assert.ObjectsAreEqual(east, west)
	})
	outcomes := map[string]int{}
	var checking sync.WaitGroup
	for worker, backups := range record {
		for _, b := range backups {
			listing, exists := listed[b.id]
			outcomes[fmt.Sprint("lock ", uint8(vault.KindOf(b.lock)))]++
			outcomes[fmt.Sprint("erase ", uint8(vault.KindOf(b.erase)))]++
			require.False(t, b.mustExist() && !exists, "%v is gone", b)
			require.False(t, b.mustBeGone() && exists, "%v is still there", b)
			if exists && !errors.Is(b.lock, client.Unknown) {
				require.Equal(t, b.lock == nil, !listing.LockedUntil.IsZero(), "%v", b)
			}
		}
		checking.Go(func() {
			for _, b := range backups {
				var content bytes.Buffer
				if _, exists := listed[b.id]; exists {
					assert.NoError(t, sites[worker%2].WriteFile(t.Context(), &content, b.id, "file", client.ReadOptions{}))
					assert.Equal(t, b.content, content.Bytes(), "%v", b)
				}
			}
		})
	}
	checking.Wait()
	t.Logf("answers by exit code, where 1 is not asked: %v", outcomes)
	require.Positive(t, min(outcomes["lock 0"], outcomes["erase 0"]))
}
