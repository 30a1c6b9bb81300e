package olddisks_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// pausedRestore begins a restore, which keeps its lease. It goes on, and ends, in finish.
func pausedRestore(ctx context.Context, by *client.Client, id client.BackupID) (finish func() error) {
	reading, resume, read := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	begun := sync.OnceFunc(func() { close(reading) })
	go func() {
		defer begun()
		read <- by.Read(ctx, id, client.ReadOptions{}, func(_ *client.Entry, content io.Reader) error {
			begun()
			<-resume
			_, err := io.Copy(io.Discard, content)
			return err
		})
	}()
	<-reading
	return func() error {
		close(resume)
		return <-read
	}
}

func TestR16_ARunningRestoreIsNotCalledErasedByASiteThatHasForgottenItsBackup(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		var finish func() error
		nodetest.RestartCutOff(s, func() { finish = pausedRestore(t.Context(), s.Client("east"), s.Save("east", "forgotten")) })
		require.ErrorIs(t, finish(), client.Unavailable)
	})
}

// The twin could still lose its disks, and the erasure with them.
func TestR6_NoRestoreIsCalledErasedWhileTheErasureIsInDoubt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		finish := pausedRestore(t.Context(), s.Client("west"), id)
		s.Steer(func(h *nodetest.HeldCall) error {
			sent, _ := h.Request.(*catalog.Command)
			if err := h.Send(); !slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil }) {
				return err
			}
			nodetest.Split(s.Site(0), s.Site(1))
			return h.Until(nil)
		})
		_, err := s.Client("east").Erase(t.Context(), id)
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorIs(t, finish(), client.Unavailable)
		require.NoError(t, s.ReadAt("", id), "the home restores it")

		s.Halt(s.Site(0))
		s.Prepare(s.Site(0))
		nodetest.Split(s.Site(0), s.Site(1))
		s.Run(s.Site(0))
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, s.ReadAt("", id), client.Unavailable, "a home that may be on old disks")
	})
}

func TestR16_AnUploadThatOldDisksTimeOutIsNotCalledAbsent(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, saved := s.Site(0), make(chan *client.BackupResult, 1)
		stream, feed := io.Pipe()
		go func() {
			result, _ := s.Client("east").Backup(t.Context(), client.Stream("dump", stream), client.BackupOptions{Source: "db"})
			saved <- result
		}()
		_, err := feed.Write(nodetest.NoiseBytes(1, 4<<20))
		require.NoError(t, err)
		s.Await("the upload is open", func() (open bool) {
			s.View(east[0], func(r rsm.Reader) { open = len(slices.Collect(catalog.Uploads(r))) > 0 })
			return open
		})
		var result *client.BackupResult
		nodetest.RestartCutOff(s, func() {
			require.NoError(t, feed.Close())
			result = <-saved
			require.NotNil(t, result)
		})
		time.Sleep(10 * time.Minute)
		require.ErrorIs(t, s.ReadAt("east", result.ID), client.Unavailable)
		require.NoError(t, s.ReadAt("", result.ID))
	})
}

func TestR16_OldDisksAreNotTakenForARewriteOfTheTrail(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		var earlier []client.AuditTrail
		nodetest.RestartCutOff(s, func() {
			_, err := s.Client("").Hold(ctx, id, "court", "an order")
			require.NoError(t, err)
			earlier, err = s.Client("").VerifyAudit(ctx, nil)
			require.NoError(t, err)
		})
		for range 2 { // east's trail is short, and then goes another way
			for _, name := range []string{"", "east"} {
				_, err := s.Client(name).VerifyAudit(ctx, nil)
				require.ErrorIs(t, err, client.Unavailable, name)
			}
			events := nodetest.Collect(t, s.Client("").Audit(ctx))
			require.True(t, slices.ContainsFunc(events, func(e *client.AuditEvent) bool { return e.Action == "hold" }))
			require.NoError(t, s.ReadAt("east", id))
		}
		s.Halt(s.Site(1))
		_, err := s.Client("east").VerifyAudit(ctx, earlier)
		require.ErrorIs(t, err, client.Unavailable)

		s.Boot(s.Site(1))
		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		_, err = s.Client("").VerifyAudit(ctx, earlier)
		require.NoError(t, err)
	})
}

func TestACopyOfTheTrailThatLagsIsNotTakenForARewrite(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		nodetest.Split(s.Site(0), s.Site(1))
		require.NoError(t, s.ReadAt("east", id))
		earlier, err := s.Client("").VerifyAudit(t.Context(), nil)
		require.NoError(t, err)
		_, err = s.Client("west").VerifyAudit(t.Context(), earlier)
		require.ErrorIs(t, err, client.Unavailable)
	})
}

func TestR16_AClientThatHasSeenAnErasureRestoresNothingOfItFromOldMachines(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, erased, kept := t.Context(), s.Site(0), s.Save("east", "erased"), s.Save("east", "kept")
		options := client.Options{Cache: new(nodetest.MapCache), Network: &s.Network}
		images := s.CopyDisks(east)
		_, err := s.ClientWith(options).Erase(ctx, erased)
		require.NoError(t, err)
		s.Halt(s.Site(1))
		s.PutBack(east, images)
		s.BootAndSettle(east)
		require.ErrorIs(t, s.ClientWith(options).WriteTar(ctx, io.Discard, erased, client.ReadOptions{}, nil), client.Unavailable)
		require.NoError(t, s.ClientWith(options).WriteTar(ctx, io.Discard, kept, client.ReadOptions{}, nil))
	})
}
