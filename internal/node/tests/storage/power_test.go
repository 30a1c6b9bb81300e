package storage_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const (
	sources   = 3
	powerCuts = 6
	// A backup is a few of the blocks, so that sources share chunks and cleanup has work.
	blocks     = 12
	blockBytes = 8 << 10
)

// saved is an acknowledged backup, and what its client has been told since.
type saved struct {
	id                    client.BackupID
	data                  []byte
	locked, asked, erased bool
}

// The seed fixes the faults and the data. The order of goroutines varies from run to run.
func TestPowerLossLosesNothingAcknowledged(t *testing.T) {
	for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { cutPowerUnderLoad(t, seed) })
		})
	}
}

func cutPowerUnderLoad(t *testing.T, seed uint64) {
	c := nodetest.NewCluster(t)
	defer c.Close()
	var (
		clients sync.WaitGroup
		all     [sources][]*saved
		acks    = make(chan struct{})
	)
	load, stop := context.WithCancel(t.Context())
	for i := range all {
		own := c.Client("")
		clients.Go(func() {
			all[i] = work(load, own, fmt.Sprint("source-", i), rand.New(rand.NewPCG(seed, uint64(1+i))), acks)
		})
	}
	admin := c.Client("")
	clients.Go(func() {
		for ; load.Err() == nil; time.Sleep(time.Second) {
			_, _ = admin.GC(load) // it fails while power is out
		}
	})
	random := rand.New(rand.NewPCG(seed, 0))
	for cut := range powerCuts {
		// Just after an answer, what it vouches for is most likely to be still unsynced.
		for range 1 + random.IntN(8) {
			select {
			case <-acks:
			case <-time.After(nodetest.Patience):
				t.Error("work did not resume")
			}
		}
		victims := [][]*nodetest.Machine{c.Machines[random.IntN(len(c.Machines)):][:1], c.Site(random.IntN(2)), c.Machines}[cut%3]
		c.CutPower(victims, random.IntN(2)*random.IntN(100), random)
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		c.Start(victims)
	}
	stop()
	clients.Wait()
	c.CutPower(c.Machines, 0, random)
	c.Start(c.Machines)

	require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
	_, err := admin.GC(t.Context())
	require.NoError(t, err)
	for _, backups := range all {
		for _, s := range backups {
			if s.locked {
				_, err := admin.Erase(t.Context(), s.id)
				assert.ErrorIs(t, err, client.Locked, "backup %v", s.id)
			}
		}
	}
	// Each site must stand alone.
	for at, name := range nodetest.SiteNames {
		c.CutPower(c.Site(1-at), 0, random)
		reader := c.Client(name)
		for _, backups := range all {
			for _, s := range backups {
				var got bytes.Buffer
				err := reader.WriteFile(t.Context(), &got, s.id, "data", client.ReadOptions{})
				if s.erased || s.asked && err != nil {
					assert.ErrorIs(t, err, client.NotFound, "erased backup %v at %s", s.id, name)
				} else if assert.NoError(t, err, "backup %v at %s", s.id, name) {
					assert.True(t, bytes.Equal(s.data, got.Bytes()), "backup %v at %s has other bytes", s.id, name)
				}
			}
		}
		c.Start(c.Site(1 - at))
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
	}
	t.Logf("%d backups were acknowledged", len(all[0])+len(all[1])+len(all[2]))
}

// work backs up, locks and erases until ctx ends, and tells of each success that someone is waiting for.
func work(ctx context.Context, c *client.Client, source string, random *rand.Rand, acks chan<- struct{}) (all []*saved) {
	acknowledged := func(err error) bool {
		if err == nil {
			select {
			case acks <- struct{}{}:
			default:
			}
		}
		return err == nil
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var data []byte
		for range 1 + random.IntN(4) {
			block := make([]byte, blockBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(random.IntN(blocks))}).Read(block) // it never fails
			data = append(data, block...)
		}
		result, err := c.Backup(ctx, client.Stream("data", bytes.NewReader(data)), client.BackupOptions{Source: source})
		if !acknowledged(err) {
			continue
		}
		all = append(all, &saved{id: result.ID, data: data})
		switch s := all[random.IntN(len(all))]; {
		case s.locked || s.asked || random.IntN(2) == 0:
		case random.IntN(3) == 0:
			_, err := c.Lock(ctx, s.id, client.Span{Years: 1})
			s.locked = acknowledged(err)
		default:
			_, err := c.Erase(ctx, s.id)
			s.asked, s.erased = true, acknowledged(err)
		}
	}
	return all
}
