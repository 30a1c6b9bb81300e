package storage_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR12_AnUploadThatNeverCheckpointsIsNamedAndEnded(t *testing.T) {
	for _, obeys := range []bool{true, false} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			erased := o.Save(nodetest.Noise(1, 64<<10), client.BackupOptions{Source: "records"})
			h, done := o.ByHand(nodetest.MachineNamed("laptop"))
			defer done()
			h.Begin()
			ctx, cancel := context.WithTimeout(o.Ctx, 10*time.Minute)
			defer cancel()
			go func() {
				for pace.Sleep(ctx, 2*time.Second) {
					_, _ = api.Renew.Call(ctx, h.Route, &api.RenewRequest{Upload: h.Begun.Upload, Checkpoint: obeys})
				}
			}()
			_, err := o.Erase(o.Ctx, erased)
			require.NoError(o, err)
			collected := make(chan error, 1)
			go func() { _, err := o.GC(ctx); collected <- err }()

			time.Sleep(time.Minute)
			status, err := o.Status(o.Ctx)
			require.NoError(o, err)
			require.NoError(o, <-collected)
			require.Equal(o, !obeys, strings.Contains(strings.Join(status.Warnings, " "), `source "laptop"`), status.Warnings)
			time.Sleep(2 * time.Minute)
			_, err = api.Renew.Call(ctx, h.Route, &api.RenewRequest{Upload: h.Begun.Upload})
			require.Equal(o, obeys, err == nil, err)
		})
	}
}

func TestAHungBackupDoesNotKeepItsErasedParentPastTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadline = 3 * time.Minute
		c := nodetest.NewClusterOf(t, nodetest.Shape{Deadline: deadline})
		defer c.Close()
		time.Sleep(nodetest.SettleTime)
		parent := c.SaveVictim("db").ID
		dump, input := io.Pipe()
		ended := make(chan error, 1)
		go func() {
			_, err := c.Client("").Backup(t.Context(), client.Stream("data", dump), client.BackupOptions{Source: "db"})
			ended <- err
		}()
		time.Sleep(5 * time.Second)
		_, err := c.Client("").Erase(t.Context(), parent)
		require.NoError(t, err)
		time.Sleep(deadline)
		stored, _ := storedBytes(c)
		require.NoError(t, input.Close())
		err = <-ended
		require.Zero(t, stored)
		require.Error(t, err)
	})
}

func TestANewLeaderTimesAnErasedParentByRunTimeAlone(t *testing.T) {
	const deadline = 40 * time.Minute
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CompactionDeadline = int64(deadline) }, func(t *testing.T, s *nodetest.Steered) {
		parent := s.Save("east", "db")
		dump, input := io.Pipe()
		var backup sync.WaitGroup
		defer backup.Wait()
		defer input.Close()
		backup.Go(func() {
			_, _ = s.Client("east").Backup(t.Context(), client.Stream("data", dump), client.BackupOptions{Source: "db"})
		})
		isOpen := func() (open bool) {
			s.View(s.Machines[0], func(r rsm.Reader) {
				for u := range catalog.Uploads(r) {
					open = open || bytes.Equal(u.Parent, parent[:])
				}
			})
			return open
		}
		s.Await("the backup has begun", isOpen)
		_, err := s.Client("").Erase(t.Context(), parent)
		require.NoError(t, err)
		s.Skew(s.Machines, 30*24*time.Hour)
		time.Sleep(deadline / 8)
		rig, _ := s.Rigs.Load(s.Machines[0])
		leader, _ := (*rig.(*nodetest.SteeringRig).Log.Load()).Leader()
		old := s.Machines[leader-1 : leader]
		s.Halt(old)
		time.Sleep(time.Minute)
		s.Boot(old)
		time.Sleep(time.Minute)
		require.True(t, isOpen(), "the clocks hurry nothing")
		time.Sleep(deadline/8 + time.Minute)
		require.False(t, isOpen(), "the election puts nothing off")
	})
}

func TestAnInterruptedBackupDoesNotSpareWhatAnotherSourceErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{CleanupInterval: 5 * time.Second})
		defer c.Close()
		time.Sleep(nodetest.SettleTime)
		interrupt(c, "one", 1, true)
		before, _ := storedBytes(c)
		saved, err := c.Client("").Backup(t.Context(), nodetest.Noise(1, 2<<20), client.BackupOptions{Source: "two"})
		require.NoError(t, err)
		require.Less(t, saved.NewBytes, uint64(1<<19), "the two share their chunks")
		_, err = c.Client("").Erase(t.Context(), saved.ID)
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		after, _ := storedBytes(c)
		for at := range after {
			require.InDelta(t, before[at]-2<<20, after[at], 1<<18, "the rest is still spared")
		}
	})
}

func TestTheIndexsFilesConfirmNoGuess(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		text := []byte("patient 4711: result positive")
		o.Save(client.Stream("note", bytes.NewReader(text)), client.BackupOptions{Source: "patient"})
		time.Sleep(time.Minute)
		key := chunk.NewCodec(o.Cluster.Machines[0].Config.DedupSecret).Key(text)
		id, tables := key.ID(), 0
		for _, m := range o.Cluster.Machines {
			const dir = "/data/index/entries"
			names, err := m.Disk.List(dir)
			require.NoError(o, err)
			for _, name := range names {
				file, err := m.Disk.Open(dir + "/" + name)
				require.NoError(o, err)
				raw, err := io.ReadAll(file)
				require.NoError(o, err)
				require.NoError(o, file.Close())
				require.False(o, bytes.Contains(raw, id[4:]), name)
				tables += strings.Count(name, ".sst")
			}
		}
		require.NotZero(o, tables)
	})
}

// filesWith returns the files under a folder that hold any quarter of a chunk's ID, as a data shard does.
func filesWith(t *testing.T, disk vfs.FS, path string, id vault.ChunkID) (found []string) {
	if info, err := disk.Stat(path); err == nil && info.IsDir() {
		names, _ := disk.List(path)
		for _, name := range names {
			found = append(found, filesWith(t, disk, disk.PathJoin(path, name), id)...)
		}
		return found
	}
	file, err := disk.Open(path)
	require.NoError(t, err)
	raw, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	for quarter := range slices.Chunk(id[:], len(id)/vault.PackDataShards) {
		if bytes.Contains(raw, quarter) {
			return []string{path}
		}
	}
	return nil
}

func TestNoFileConfirmsAGuessAboutErasedData(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		kept, erased := "patient 4711: result negative", "patient 4711: result positive"
		o.Save(client.Stream("note", strings.NewReader(kept)), client.BackupOptions{Source: "other"})
		id := o.Save(client.Stream("note", strings.NewReader(erased)), client.BackupOptions{Source: "patient"})
		time.Sleep(time.Minute)
		_, err := o.Erase(o.Ctx, id)
		require.NoError(o.T, err)
		_, err = o.GC(o.Ctx)
		require.NoError(o.T, err)
		holders := func(text string) (files []string) {
			key := chunk.NewCodec(o.Cluster.Machines[0].Config.DedupSecret).Key([]byte(text))
			for _, m := range o.Cluster.Machines {
				files = append(files, filesWith(o.T, m.Disk, "/", key.ID())...)
			}
			return files
		}
		o.Cluster.CutPower(o.Cluster.Machines, 100, rand.New(rand.NewPCG(1, 1)))
		require.NotEmpty(o.T, holders(kept), "the search finds nothing")
		require.Empty(o.T, holders(erased))
	})
}
