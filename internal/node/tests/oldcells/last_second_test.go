package oldcells_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// requireLastIsMissed takes images of east's data disks, saves a backup, and cuts all power at its acknowledgement.
// East must then refuse to answer alone from the images.
func requireLastIsMissed(t *testing.T, s *nodetest.Steered, home string, input client.Input) {
	old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
	for _, m := range s.Site(0) {
		old.Images[m] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
	}
	last, err := s.Client(home).Backup(t.Context(), input, client.BackupOptions{Source: "the last"})
	require.NoError(t, err)
	s.CutPower(s.Machines, 0, rand.New(rand.NewPCG(1, 1)))
	old.PutBack(s.Site(0))
	s.BootAndSettle(s.Site(0))
	require.ErrorIs(t, s.ReadAt("east", last.ID), client.Unavailable)
	_, err = s.Client("east").Newest(t.Context(), client.NewestOptions{Source: "the last"})
	require.ErrorIs(t, err, client.Unavailable)
}

func TestR16_ALossOfPowerDoesNotTakeTheMarkOfASingleBackup(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "first")
		time.Sleep(time.Minute)
		requireLastIsMissed(t, s, "east", nodetest.Text("stream"))
	})
}

func TestR16_ALossOfPowerTakesTheMarkOfNoAcknowledgedBackup(t *testing.T) {
	for _, home := range nodetest.SiteNames {
		for kind, input := range map[string]client.Input{"upload": nodetest.Text("stream"), "group": nodetest.Rota()} {
			t.Run(home+" "+kind, func(t *testing.T) {
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					s.Save("east", "first")
					time.Sleep(300 * time.Millisecond)
					requireLastIsMissed(t, s, home, input)
				})
			})
		}
	}
}

// The images count as many backups as the marks do, since they have a commit that west never decided.
func TestR16_AnUndecidedCommitDoesNotPassForAnAcknowledgedOne(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "first")
		time.Sleep(2 * time.Second)
		held := make(chan struct{}, 1)
		s.Steer(func(h *nodetest.HeldCall) error {
			command, _ := h.Request.(*catalog.Command)
			decides := func(c *catalog.Command) bool { return c.GetDecide() != nil }
			if !h.FromSite(0) || !slices.ContainsFunc(command.GetBatch().GetCommands(), decides) {
				return h.Send()
			}
			select {
			case held <- struct{}{}:
			default:
			}
			return h.Until(nil)
		})
		ctx, giveUp := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_, _ = s.Client("east").Backup(ctx, nodetest.Text("stream"), client.BackupOptions{Source: "undecided"})
		}()
		defer func() { giveUp(); <-ended }()
		<-held
		requireLastIsMissed(t, s, "west", nodetest.Text("stream"))
	})
}

func TestR16_ABackupIsNotAcknowledgedWhileEitherSiteCannotMarkIt(t *testing.T) {
	for at := range vault.Site(vault.Sites) {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			s.Steer(func(h *nodetest.HeldCall) error {
				if h.Method == "rebuild.raise" && h.FromSite(at) {
					return vault.Errorf(vault.Unavailable, "the state folder fails")
				}
				return h.Send()
			})
			_, err := s.Client("east").Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "rota"})
			require.ErrorIs(t, err, client.Unknown)
			s.Steer(nil)
			s.Save("east", "rota")
		})
	}
}
