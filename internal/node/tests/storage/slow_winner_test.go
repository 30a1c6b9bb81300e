//go:build unix

package storage_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// holdFirstPack keeps the next pack from reaching the other site until release is called. held is closed once it has set out.
func holdFirstPack(c nodetest.TwoSites) (held <-chan struct{}, release func()) {
	var taken atomic.Bool
	began, open := make(chan struct{}), make(chan struct{})
	c.Steer(func(call *nodetest.HeldCall) error {
		if call.Method != "packs.store" || taken.Swap(true) {
			return call.Send()
		}
		close(began)
		return call.Until(open)
	})
	return began, sync.OnceFunc(func() { close(open) })
}

// slowRace is two backups of the same new bytes. The winner's pack is held up.
type slowRace struct {
	nodetest.TwoSites
	seed     uint64
	asStream bool
	// won is closed once the winner has ended.
	won chan struct{}
}

// run has meanwhile release that pack, and requires one copy, from which each site restores both backups.
func (r slowRace) run(meanwhile func(release func())) {
	data, folder := nodetest.NoiseBytes(r.seed, 32<<10), r.T.TempDir()
	require.NoError(r.T, os.WriteFile(filepath.Join(folder, "file"), data, 0o600))
	var ids [2]client.BackupID
	backUp := func(at int, role string) error {
		input := client.Paths(folder)
		if r.asStream {
			input = client.Stream("file", bytes.NewReader(data))
		}
		result, err := r.Client(nodetest.SiteNames[at]).Backup(r.Ctx, input, client.BackupOptions{Source: fmt.Sprint(role, r.seed)})
		if err == nil {
			ids[at] = result.ID
		}
		return err
	}
	held, release := holdFirstPack(r.TwoSites)
	var racing errgroup.Group
	racing.Go(func() error {
		defer close(r.won)
		return backUp(nodetest.East, "winner")
	})
	<-held
	meanwhile(release)
	time.Sleep(10 * time.Millisecond)
	racing.Go(func() error { return backUp(nodetest.West, "loser") })
	require.NoError(r.T, racing.Wait())
	r.CollectGarbage()
	r.CollectGarbage()
	for _, at := range r.Status().Sites {
		require.Zero(r.T, at.DuplicateChunks, "race %d", r.seed)
		for _, id := range ids {
			restored := ""
			for _, contents := range nodetest.ContentsOf(r.T, r.Client(at.Name), id) {
				restored += contents
			}
			require.Equal(r.T, string(data), restored)
		}
	}
}

func TestS16_ASlowWinnerAndItsRivalKeepOneCopy(t *testing.T) {
	for name, asStream := range map[string]bool{"in groups": false, "in puts": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(_ *testing.T, c nodetest.TwoSites) {
				for _, ms := range []uint64{300, 700, 1300, 1700, 3000} {
					slowRace{c, ms, asStream, make(chan struct{})}.run(func(release func()) {
						time.AfterFunc(time.Duration(ms)*time.Millisecond, release)
					})
				}
			})
		})
	}
}

func TestS16_AWinnerThatEndsJustAfterItsRivalGaveUpIsNotDisplaced(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		race, began := slowRace{c, 1, false, make(chan struct{})}, time.Now()
		race.run(func(release func()) {
			c.BeforeProposals(func(p *nodetest.Proposal) {
				// So late, this opens the group in which the loser stores the chunks itself.
				if p.Machine == rsm.Catalog && bytes.Contains(p.Command, []byte("loser")) && time.Since(began) > 300*time.Millisecond {
					release()
					<-race.won
				}
			})
		})
	})
}

func TestS16_APutWhoseClientHasLeftDisplacesNoCopy(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(nodetest.MachineNamed("laptop"))
		defer done()
		h.Begin()
		plain := []byte("a library")
		key := h.Codec.Key(plain)
		sealed := h.Codec.Seal(nil, &key, plain)
		request := &api.PutRequest{Upload: h.Begun.Upload, Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed}
		held, release := holdFirstPack(c)
		left := make(chan error)
		go func() {
			<-held
			time.Sleep(10 * time.Millisecond)
			ctx, cancel := context.WithTimeout(c.Ctx, 150*time.Millisecond)
			defer cancel()
			_, err := api.Put.Call(ctx, h.Route, request)
			time.Sleep(100 * time.Millisecond)
			release()
			left <- err
		}()
		first := h.Put(plain).Ref
		require.Error(t, <-left)
		require.Equal(t, first, h.Put(plain).Ref)
	})
}
