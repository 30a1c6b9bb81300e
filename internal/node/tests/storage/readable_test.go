//go:build unix

package storage_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// holders returns the machines of east's only cell that have the shards of its largest pack.
func holders(n *nodetest.Nightly) (machines []*nodetest.Machine) {
	time.Sleep(time.Second) // a backup does not wait for every node to apply it
	n.View(n.Site(0)[0], func(r rsm.Reader) {
		var largest *packdir.Pack
		for p := range packdir.Stored(r) {
			if p.Bytes > largest.GetBytes() {
				largest = p
			}
		}
		for _, id := range largest.Stripe.Nodes {
			machines = append(machines, n.Machines[id-1])
		}
	})
	return machines
}

// empty restarts machines on new disks.
func empty(n *nodetest.Nightly, machines []*nodetest.Machine) {
	n.Halt(machines)
	for _, m := range machines {
		m.Disk = disktest.New()
	}
	n.Boot(machines)
}

// stopCopying keeps east from repairing itself from west.
func stopCopying(h *nodetest.HeldCall) error {
	if h.FromSite(0) && h.Method == "packs.read" {
		return vault.Errorf(vault.Unavailable, "the link is taken")
	}
	return h.Send()
}

func eastRestoresAlone(n *nodetest.Nightly, saved ...*client.BackupResult) {
	n.Halt(n.Site(1))
	for _, one := range saved {
		require.NoError(n.T, n.ReadAt("east", one.ID), "the backup was acknowledged with its data at one site")
	}
}

func TestR19_WhatACellThatIsDownHoldsIsSentAgain(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 0, FileBytes: 600 << 10}}
		_, other := n.Spread("server")
		s.Halt(other)
		eastRestoresAlone(n, n.MustBackUp("server"))
	})
}

func TestR19_ACellThatStartsLateCommitsNothingThatItsSiteLacks(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 0, FileBytes: 600 << 10}}
		intact, emptied := n.Spread("server")

		// East loses power, and one cell its disks. The backfill takes most of a minute.
		s.Halt(intact)
		copied := make(chan struct{})
		defer time.AfterFunc(55*time.Second, func() { close(copied) }).Stop()
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "rebuild.pull" && !h.ToCell {
				return h.Until(copied)
			}
			return h.Send()
		})
		empty(n, emptied)
		time.Sleep(15 * time.Second)
		s.Boot(intact)
		time.Sleep(10 * time.Second)
		eastRestoresAlone(n, n.MustBackUp("server"))
	})
}

func TestR19_ChunksUnderRepairAreNeitherInheritedNorReused(t *testing.T) {
	for name, folder := range map[string]nodetest.Archive{"small": {Files: 2, FileBytes: 20 << 10}, "large": {Files: 1, FileBytes: 700 << 10}} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				n := &nodetest.Nightly{Steered: s, Folder: folder}
				n.MustBackUp("server")
				holders := holders(n)

				s.Halt(holders[:2])
				for _, source := range []string{"server", "second"} {
					require.Less(t, n.MustBackUp(source).NewBytes, uint64(folder.FileBytes/2), "two nodes down cost nothing")
				}

				s.Boot(holders[:2])
				s.Steer(stopCopying)
				empty(n, holders[:3])
				time.Sleep(5 * time.Second)
				eastRestoresAlone(n, n.MustBackUp("third"), n.MustBackUp("server"))
			})
		})
	}
}

func TestR19_ACommitThatOutlastedSomeDisksIsNotAcknowledged(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 1, FileBytes: 700 << 10}}
		n.MustBackUp("server")
		holders := holders(n)
		logged, reached := context.WithCancel(t.Context())
		resume := make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			committed := false
			if h.FromSite(1) && h.ToCell {
				s.View(h.From, func(r rsm.Reader) { committed = catalog.Newest(r, "server").GetUnconfirmed() })
			}
			if committed {
				reached()
				return h.Until(resume)
			}
			return stopCopying(h)
		})
		go func() {
			<-logged.Done()
			empty(n, holders[:3])
			time.Sleep(5 * time.Second)
			close(resume)
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := n.BackUp(ctx, "server")
		require.ErrorIs(t, err, vault.Unknown)
		s.Steer(nil)
		n.MustBackUp("server")
	})
}

func TestR19_AStreamAndAnImageSendAgainWhatTheirParentsHaveUnderRepair(t *testing.T) {
	const size = 700 << 10
	disk := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.WriteFile(disk, nodetest.NoiseBytes(1, size), 0o600))
	imaged := false
	for name, input := range map[string]func() client.Input{
		"stream": func() client.Input { return nodetest.Noise(1, size) },
		"image":  func() client.Input { return client.Image("disk", disk) },
		"stream after an image": func() client.Input {
			if imaged = !imaged; imaged {
				return client.Image("disk", disk)
			}
			return client.Stream("disk", bytes.NewReader(nodetest.NoiseBytes(1, size)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				n := &nodetest.Nightly{Steered: s}
				machine := s.ClientWith(client.Options{Cache: new(nodetest.MapCache), Network: &s.Network})
				_, err := machine.Backup(t.Context(), input(), client.BackupOptions{Source: "server"})
				require.NoError(t, err)
				holders := holders(n)
				s.Steer(stopCopying)
				empty(n, holders[:3])
				time.Sleep(5 * time.Second)
				saved, err := machine.Backup(t.Context(), input(), client.BackupOptions{Source: "server"})
				require.NoError(t, err)
				eastRestoresAlone(n, saved)
			})
		})
	}
}
