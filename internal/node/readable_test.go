//go:build unix

package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// nightly backs a folder up at west, as a machine with a cache does.
type nightly struct {
	*steered
	cache  mapCache
	folder archive
}

func (n *nightly) backUp(ctx context.Context, source string) (*client.BackupResult, error) {
	from := n.clientWith(client.Options{Site: "west", Cache: &n.cache, Network: &n.network})
	return from.Backup(ctx, client.FromFS(n.folder), client.BackupOptions{Source: source})
}

func (n *nightly) mustBackUp(source string) *client.BackupResult {
	saved, err := n.backUp(n.t.Context(), source)
	require.NoError(n.t, err)
	return saved
}

// spread adds files until the source's last backup has chunks in the other cell, and returns east's two cells.
func (n *nightly) spread(source string) (own, other []*machine) {
	for spread := false; !spread; {
		n.folder.files++
		cell := n.mustBackUp(source).ID.Cell()
		time.Sleep(time.Second)
		own, other = n.site(0)[int(cell)*config.MinCellNodes:][:config.MinCellNodes], n.site(0)[int(1-cell)*config.MinCellNodes:][:config.MinCellNodes]
		n.view(own[0], func(r rsm.Reader) {
			refs, err := catalog.Union(catalog.Newest(r, source).EncodedRefs(r))
			require.NoError(n.t, err)
			spread = refs.ByCell()[1-cell].Len() > 100
		})
	}
	return own, other
}

// holders returns the machines of east's only cell that have the shards of its largest pack.
func (n *nightly) holders() (machines []*machine) {
	n.view(n.site(0)[0], func(r rsm.Reader) {
		var largest *packdir.Pack
		for p := range packdir.Stored(r) {
			if p.Bytes > largest.GetBytes() {
				largest = p
			}
		}
		for _, id := range largest.Stripe.Nodes {
			machines = append(machines, n.machines[id-1])
		}
	})
	return machines
}

// empty restarts machines on new disks.
func (n *nightly) empty(machines []*machine) {
	n.halt(machines)
	for _, m := range machines {
		m.disk = disktest.New()
	}
	n.boot(machines)
}

// stopCopying keeps east from repairing itself from west.
func stopCopying(h *heldCall) error {
	if h.fromSite(0) && h.method == "packs.read" {
		return vault.Errorf(vault.Unavailable, "the link is taken")
	}
	return h.send()
}

func (n *nightly) eastRestoresAlone(saved ...*client.BackupResult) {
	n.halt(n.site(1))
	for _, one := range saved {
		require.NoError(n.t, n.readAt("east", one.ID), "the backup was acknowledged with its data at one site")
	}
}

func TestR19_WhatACellThatIsDownHoldsIsSentAgain(t *testing.T) {
	withSteered(t, 2, func(t *testing.T, s *steered) {
		n := &nightly{steered: s, folder: archive{0, 600 << 10}}
		_, other := n.spread("server")
		s.halt(other)
		n.eastRestoresAlone(n.mustBackUp("server"))
	})
}

func TestR19_ACellThatStartsLateCommitsNothingThatItsSiteLacks(t *testing.T) {
	withSteered(t, 2, func(t *testing.T, s *steered) {
		n := &nightly{steered: s, folder: archive{0, 600 << 10}}
		intact, emptied := n.spread("server")

		// East loses power, and one cell its disks. The backfill takes most of a minute.
		s.halt(intact)
		copied := make(chan struct{})
		defer time.AfterFunc(55*time.Second, func() { close(copied) }).Stop()
		s.steer(func(h *heldCall) error {
			if h.method == "rebuild.pull" && !h.toCell {
				return h.until(copied)
			}
			return h.send()
		})
		n.empty(emptied)
		time.Sleep(15 * time.Second)
		s.boot(intact)
		time.Sleep(10 * time.Second)
		n.eastRestoresAlone(n.mustBackUp("server"))
	})
}

func TestR19_ChunksUnderRepairAreNeitherInheritedNorReused(t *testing.T) {
	for name, folder := range map[string]archive{"small": {2, 20 << 10}, "large": {1, 700 << 10}} {
		t.Run(name, func(t *testing.T) {
			withSteered(t, 1, func(t *testing.T, s *steered) {
				n := &nightly{steered: s, folder: folder}
				n.mustBackUp("server")
				holders := n.holders()

				s.halt(holders[:2])
				for _, source := range []string{"server", "second"} {
					require.Less(t, n.mustBackUp(source).NewBytes, uint64(folder.fileBytes/2), "two nodes down cost nothing")
				}

				s.boot(holders[:2])
				s.steer(stopCopying)
				n.empty(holders[:3])
				time.Sleep(5 * time.Second)
				n.eastRestoresAlone(n.mustBackUp("third"), n.mustBackUp("server"))
			})
		})
	}
}

func TestR19_ACommitThatOutlastedSomeDisksIsNotAcknowledged(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		n := &nightly{steered: s, folder: archive{1, 700 << 10}}
		n.mustBackUp("server")
		holders := n.holders()
		logged, reached := context.WithCancel(t.Context())
		resume := make(chan struct{})
		s.steer(func(h *heldCall) error {
			committed := false
			if h.fromSite(1) && h.toCell {
				s.view(h.from, func(r rsm.Reader) { committed = catalog.Newest(r, "server").GetUnconfirmed() })
			}
			if committed {
				reached()
				return h.until(resume)
			}
			return stopCopying(h)
		})
		go func() {
			<-logged.Done()
			n.empty(holders[:3])
			time.Sleep(5 * time.Second)
			close(resume)
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := n.backUp(ctx, "server")
		require.ErrorIs(t, err, vault.Unknown)
		s.steer(nil)
		n.mustBackUp("server")
	})
}
