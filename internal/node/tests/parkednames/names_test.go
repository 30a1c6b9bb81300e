//go:build unix

package parkednames_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestQ3_OneSiteParksOneContentUnderAName(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		var parking atomic.Int32
		c.BeforeProposals(func(p *nodetest.Proposal) { // both gateways find the name free before either parks
			var command catalog.Command
			if p.Machine == rsm.Catalog && command.UnmarshalVT(p.Command[1:]) == nil && command.GetPark() != nil {
				parking.Add(1)
				c.Await("both are about to park", func() bool { return parking.Load() > 1 })
			}
		})
		var (
			racing sync.WaitGroup
			kinds  [2]vault.Kind
		)
		for i := range kinds {
			racing.Go(func() {
				_, err := c.Client("east").Backup(c.Ctx, nodetest.Noise(uint64(i), nodetest.ParkedBytes), client.BackupOptions{Source: "wal", Once: true, Park: true})
				kinds[i] = vault.KindOf(err)
			})
		}
		racing.Wait()
		require.ElementsMatch(t, []vault.Kind{client.OneSite, client.Locked}, kinds)
	})
}

func TestQ3_AParkedNameIsTakenAtBothSitesOnceTheyMeet(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		once := client.BackupOptions{Source: "wal", Once: true}
		id := c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), once).ID
		allow := c.JoinWithoutCommits()
		for _, siteName := range nodetest.SiteNames {
			_, err := c.Client(siteName).Backup(c.Ctx, nodetest.Noise(2, nodetest.ParkedBytes), once)
			require.ErrorIs(t, err, client.Locked, siteName)
			_, err = c.Client(siteName).Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), once)
			require.ErrorIs(t, err, client.Unavailable, siteName)
			require.ErrorContains(t, err, id.String())
		}
		require.Equal(t, id, c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), once).ID)
		allow()
		c.Healthy()
		again, err := c.Client("west").Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), once)
		require.NoError(t, err)
		require.Equal(t, id, again.ID)
		require.Equal(t, []client.BackupID{id}, c.Saved("west"))
	})
}

func TestQ3_ARepeatDoesNotHoldUpTheParkedBackupThatItWaitsFor(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		once := client.BackupOptions{Source: "wal", Once: true}
		id := c.Park("west", nodetest.Noise(1, nodetest.ParkedBytes), once).ID
		time.AfterFunc(3*time.Second, c.JoinWithoutCommits())
		again, err := c.Client("east").Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), once)
		require.NoError(t, err)
		require.Equal(t, id, again.ID)
	})
}

func TestQ4_ASiteThatCannotReadAParkedNameDoesNotDenyIt(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), client.BackupOptions{Source: "wal", Once: true})
		find := func() error {
			_, err := c.Client("west").Newest(c.Ctx, client.NewestOptions{Source: "wal", Stream: "data"})
			return err
		}
		c.RefuseCalls("keys.fetch")
		require.ErrorIs(t, find(), client.Unavailable)
		c.StopSite(nodetest.East)
		require.ErrorIs(t, find(), client.NotFound, "a recovery from one site still ends")
	})
}

// alike returns the start of a parked backup's ID, if a saved backup's starts the same.
func alike(parked, saved []client.BackupID) string {
	for _, p := range parked {
		for _, s := range saved {
			if [2]byte(p[14:]) == [2]byte(s[14:]) {
				return p.String()[:4]
			}
		}
	}
	return ""
}

func TestQ5_TheStartOfAParkedIDNamesNoSavedBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		crowd := func() {
			var all sync.WaitGroup
			at := c.Client("east")
			for i := range 400 {
				all.Go(func() {
					_, _ = at.Backup(c.Ctx, nodetest.Rota(), client.BackupOptions{Source: fmt.Sprint("pc-", i), Park: true})
				})
			}
			all.Wait()
		}
		crowd()
		crowd()
		saved, prefix := c.Saved("east"), ""
		require.NotEmpty(t, saved)
		c.Cut()
		for try := 0; prefix == ""; try++ {
			require.Less(t, try, 20)
			crowd()
			prefix = alike(c.Parked("east"), saved)
		}
		for _, siteName := range []string{"", "east", "west"} {
			_, err := c.Client(siteName).Resolve(c.Ctx, prefix, "")
			require.ErrorIs(t, err, client.Invalid, siteName)
		}
		c.StopSite(nodetest.East)
		_, err := c.Client("").ResolveToErase(c.Ctx, saved[0].String()[:12], "")
		require.ErrorIs(t, err, client.Unavailable)
		id, err := c.Client("").Resolve(c.Ctx, saved[0].String()[:12], "")
		require.NoError(t, err, "a restore needs one site")
		require.Equal(t, saved[0], id)
	})
}

func TestR24_WhatAnotherCredentialHasParkedAnswersForNoRepeat(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		machine, options := c.Issue("db", client.RoleSource), client.BackupOptions{Source: "db", Once: true, Park: true}
		c.Cut()
		first, err := machine[nodetest.East].Backup(c.Ctx, nodetest.Text("7"), options)
		require.ErrorIs(t, err, client.OneSite)
		again, err := machine[nodetest.East].Backup(c.Ctx, nodetest.Text("7"), options)
		require.ErrorIs(t, err, client.OneSite)
		require.Equal(t, first.ID, again.ID)
		require.NotEqual(t, first.ID, c.Park("east", nodetest.Text("7"), options).ID, "the other site may have revoked the first")
	})
}

func TestR26_ARepeatIsJudgedByARevocationThatComesWhileItRuns(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		machine, options := c.Issue("db", client.RoleSource), client.BackupOptions{Source: "db", Once: true}
		first, err := machine[nodetest.East].Backup(c.Ctx, nodetest.Text("7"), options)
		require.NoError(t, err)
		var revoked atomic.Bool
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "gateway.name" && !revoked.Swap(true) {
				_, err := c.Client("").Revoke(c.Ctx, "db")
				assert.NoError(t, err)
			}
			return call.Send()
		})
		options.Lock = client.Span{Duration: time.Hour}
		_, err = machine[nodetest.East].Backup(c.Ctx, nodetest.Text("7"), options)
		require.Error(t, err)
		require.Zero(t, c.Describe("east", first.ID).LockedUntil)
	})
}

func TestR22_TwoContentsThatAreParkedAtTwoSitesAreRefusedToReaders(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		for _, at := range nodetest.SiteNames {
			c.Park(at, client.Stream("7", strings.NewReader(at)), client.BackupOptions{Source: "db", Once: true})
			c.Park(at, nodetest.Text("8"), client.BackupOptions{Source: "db", Once: true})
		}
		for _, at := range nodetest.SiteNames {
			_, err := c.Client(at).Newest(c.Ctx, client.NewestOptions{Source: "db", Stream: "7", Once: true, Parked: true})
			require.ErrorIs(t, err, client.Locked)
			_, err = c.Client(at).Newest(c.Ctx, client.NewestOptions{Source: "db", Stream: "8", Once: true, Parked: true})
			require.NoError(t, err)
		}
	})
}

func TestALoneHoldWhoseOutcomeIsUnknownNamesItsBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id := c.Save("east", "db")
		c.Cut()
		ctx, cancel := context.WithCancel(c.Ctx)
		defer cancel()
		answered := make(chan struct{})
		defer close(answered)
		c.BeforeProposals(func(p *nodetest.Proposal) {
			if bytes.Contains(p.Command, []byte("the court's order")) {
				cancel()
			}
			if ctx.Err() != nil {
				<-answered // nor can the request be withdrawn
			}
		})
		_, err := c.Client("east").Hold(ctx, id, "court", "the court's order")
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorContains(t, err, id.String())
	})
}

func TestQ4_ASiteThatGoesInTheMiddleOfItsParkedWALDoesNotEndIt(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		const saved, parked, next = "0000000100000000000000FF", "000000010000000100000000", "000000010000000100000001"
		once := client.BackupOptions{Source: "wal", Once: true}
		_, err := c.Client("").Backup(c.Ctx, nodetest.Text(saved), once)
		require.NoError(t, err)
		c.Cut()
		c.Park("east", nodetest.Text(parked), once)
		fetch := func(name string, withParked bool) error {
			return c.Client("").WriteWAL(c.Ctx, io.Discard, "wal", name, client.ReadOptions{ParkedWAL: withParked, OneSiteWAL: true})
		}
		require.NoError(t, fetch(parked, true))
		require.ErrorIs(t, fetch(next, true), client.NotFound)
		c.StopSite(nodetest.East)
		require.ErrorIs(t, fetch(next, true), client.Unavailable)
		require.ErrorIs(t, fetch(next, false), client.NotFound)
		require.ErrorIs(t, fetch(parked, true), client.NotFound, "a recovery from one site still ends")
	})
}

func TestCH8_ASilentSiteDoesNotEndTheWAL(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		const saved, parked = "000000010000000000000001", "000000010000000000000002"
		once := client.BackupOptions{Source: "wal", Once: true}
		_, err := c.Client("").Backup(c.Ctx, nodetest.Text(saved), once)
		require.NoError(t, err)
		fetch := func(name string, options client.ReadOptions) error {
			return c.Client("").WriteWAL(c.Ctx, io.Discard, "wal", name, options)
		}
		require.ErrorIs(t, fetch(parked, client.ReadOptions{}), client.NotFound)
		c.Cut()
		c.Park("east", nodetest.Text(parked), once)
		c.StopSite(nodetest.East)
		for _, options := range []client.ReadOptions{{}, {AllWAL: true}, {ParkedWAL: true}, {EndAtBranch: true}} {
			require.NoError(t, fetch(saved, options))
			require.ErrorIs(t, fetch(parked, options), client.Unavailable)
			require.ErrorIs(t, fetch("00000002.history", options), client.NotFound)
			options.OneSiteWAL = true
			require.ErrorIs(t, fetch(parked, options), client.NotFound)
		}
	})
}

func TestQ4_ASiteThatGoesDoesNotEndWALThatBothSitesParkedInTurn(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		segment := func(n int) string { return fmt.Sprintf("00000001%016X", n) }
		once, options := client.BackupOptions{Source: "wal", Once: true}, client.ReadOptions{ParkedWAL: true, OneSiteWAL: true}
		for _, n := range []int{2, 3} {
			_, err := c.Client("").Backup(c.Ctx, nodetest.Text(segment(n)), once)
			require.NoError(t, err)
		}
		c.Cut()
		for i, at := range []string{"west", "east", "west", "west", "east"} {
			c.Park(at, nodetest.Text(segment(4+i)), once)
		}
		c.Park("west", nodetest.Text(segment(7)), client.BackupOptions{Source: "new", Once: true})
		c.StopSite(nodetest.East)
		require.ErrorIs(t, c.Client("").WriteWAL(c.Ctx, io.Discard, "wal", segment(8), options), client.Unavailable)
		require.ErrorIs(t, c.Client("").WriteWAL(c.Ctx, io.Discard, "new", segment(8), options), client.NotFound)
		options.EndAtBranch = true
		require.ErrorIs(t, c.Client("").WriteWAL(c.Ctx, io.Discard, "wal", segment(8), options), client.NotFound)
	})
}

func TestR19_AParkedBackupThatLacksAChunkAnswersForNoRepeat(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		c.BeforeProposals(func(p *nodetest.Proposal) {
			var command catalog.Command
			if p.Machine != rsm.Catalog || command.UnmarshalVT(p.Command[1:]) != nil || command.GetPark() == nil {
				return
			}
			refs, err := refset.Decode(command.GetPark().Refs.Last)
			assert.NoError(t, err)
			for pack := range refs {
				refs.Add(vault.Ref{Pack: pack, Slot: 1000})
			}
			command.GetPark().Refs.Last = refs.Encode()
			p.Command = command.Encode()
		})
		once := client.BackupOptions{Source: "wal", Once: true}
		require.NotEqual(t, c.Park("east", nodetest.Text("7"), once).ID, c.Park("east", nodetest.Text("7"), once).ID)
	})
}

func TestQ4_ANameIsCalledParkedWhateverTheOtherSiteFailsWith(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		id := c.Park("east", nodetest.Text("segment"), client.BackupOptions{Source: "wal", Once: true}).ID
		c.Halt(c.At(nodetest.West)[2:]) // the rest answer, and have no leader
		for range 4 {
			_, err := c.Client("").Newest(c.Ctx, client.NewestOptions{Source: "wal", Stream: "segment", Once: true})
			require.ErrorIs(t, err, client.Unavailable)
			require.ErrorContains(t, err, id.String())
		}
	})
}
