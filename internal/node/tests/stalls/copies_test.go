//go:build unix

package stalls_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// copies holds up the two tries at one backup of source "ward", while other backups overtake the first.
type copies struct {
	first, second time.Duration
	// afterJoin holds the other site's answer, and not the question.
	afterJoin bool
}

// backUp returns as soon as the backup is acknowledged.
func (c copies) backUp(o nodetest.Office, s *nodetest.Steered, others *sync.WaitGroup) client.BackupID {
	var slow atomic.Pointer[nodetest.Machine]
	var repeated atomic.Bool
	s.Steer(func(h *nodetest.HeldCall) error {
		group, joins := h.Request.(*commit.JoinGroup)
		if !joins {
			return h.Send()
		}
		raw, err := group.Open.MarshalVT()
		assert.NoError(o, err)
		var wait time.Duration
		if bytes.Contains(raw, []byte("ward")) {
			slow.CompareAndSwap(nil, h.From)
			wait = c.second
			if h.From != slow.Load() {
				repeated.Store(true)
			}
		}
		if h.From == slow.Load() {
			wait = c.first
		}
		if c.afterJoin {
			defer time.Sleep(wait)
		} else {
			time.Sleep(wait)
		}
		return h.Send()
	})
	for i := range 24 {
		own := s.Client("east")
		others.Go(func() {
			time.Sleep(time.Duration(1+i) * 25 * time.Millisecond)
			_, err := own.Backup(o.Ctx, client.FromFS(nodetest.Archive{Files: 1, FileBytes: 100}), client.BackupOptions{Source: fmt.Sprint("other-", i)})
			assert.NoError(o, err)
		})
	}
	saved, err := s.Client("east").Backup(o.Ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
	require.NoError(o, err)
	require.True(o, repeated.Load(), "no second node was tried")
	return saved.ID
}

func withCopies(t *testing.T, c copies, test func(o nodetest.Office, backUp func() client.BackupID, settle func())) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		o := nodetest.Office{T: t, Client: s.Client("west"), Cluster: s.Cluster, Ctx: t.Context()}
		var others sync.WaitGroup
		defer others.Wait()
		test(o, func() client.BackupID { return c.backUp(o, s, &others) }, func() {
			s.Steer(nil)
			time.Sleep(c.first + c.second)
		})
	})
}

func TestTwoCopiesOfASaveMakeOneBackupThatAClosingFinds(t *testing.T) {
	for name, c := range map[string]copies{
		"the second ends first": {first: 12 * time.Second, second: 4 * time.Second},
		"the first ends first":  {first: 6 * time.Second, second: 8 * time.Second, afterJoin: true},
	} {
		t.Run(name, func(t *testing.T) {
			withCopies(t, c, func(o nodetest.Office, backUp func() client.BackupID, settle func()) {
				open, closed := o.Opened("DSR", "notes"), make(chan error, 1)
				time.AfterFunc(time.Second/100, func() { closed <- o.CloseCase(o.Ctx, open) })
				id := backUp()
				require.ErrorContains(o, <-closed, "may still be in 1 of the backups")
				settle()
				require.Equal(o, []string{"notes"}, nodetest.Found(o, "notes", "ward"))
				for _, name := range nodetest.SiteNames {
					require.NoError(o, o.Cluster.ReadAt(name, id))
				}
			})
		})
	}
}

func TestTheLateCopyOfASaveDoesNotBringAnErasedBackupBack(t *testing.T) {
	withCopies(t, copies{first: 12 * time.Second}, func(o nodetest.Office, backUp func() client.BackupID, settle func()) {
		id := backUp()
		_, err := o.Erase(o.Ctx, id)
		require.NoError(o, err)
		settle()
		require.Empty(o, nodetest.Collect(o.T, o.List(o.Ctx, "ward")))
		for _, name := range nodetest.SiteNames {
			require.ErrorIs(o, o.Cluster.ReadAt(name, id), client.NotFound)
		}
	})
}
