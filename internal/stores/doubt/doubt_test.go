package doubt_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/doubt"
	"github.com/lockvault/lockvault/internal/stores/highwater"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

var folders = []string{"/data", "/keys"}

// host has a state folder that outlives its disks.
type host struct {
	*testing.T
	mark *highwater.Mark
}

func newHost(t *testing.T) host {
	mark, err := highwater.Open(disktest.New(), "/state")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, mark.Close()) })
	return host{t, mark}
}

func (h host) start(disk vfs.FS) *doubt.Disk {
	_, absent := disk.Stat(folders[0])
	for _, dir := range folders {
		require.NoError(h, disk.MkdirAll(dir, 0o700))
	}
	return doubt.Open(doubt.Config{
		FS: disk, Folders: folders, Lacking: absent != nil, Mark: h.mark, Logger: slog.New(slog.DiscardHandler),
	})
}

func copyOf(disk *disktest.Disk) *disktest.Disk {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestR14_OnlyTheDiskThatANodeLastRanOnIsNotInDoubt(t *testing.T) {
	for name, one := range map[string]struct {
		next    func(h host, own, older *disktest.Disk) *disktest.Disk
		inDoubt bool
	}{
		"its own":    {func(_ host, own, _ *disktest.Disk) *disktest.Disk { return own }, false},
		"a new copy": {func(_ host, own, _ *disktest.Disk) *disktest.Disk { return copyOf(own) }, false},
		"an old one": {func(_ host, _, older *disktest.Disk) *disktest.Disk { return older }, true},
		"empty":      {func(host, *disktest.Disk, *disktest.Disk) *disktest.Disk { return disktest.New() }, true},
		"its own, after another": {func(h host, own, _ *disktest.Disk) *disktest.Disk {
			h.start(disktest.New())
			return own
		}, true},
		"without one folder": {func(h host, own, _ *disktest.Disk) *disktest.Disk {
			require.NoError(h, own.RemoveAll(folders[0]))
			return own
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, own := newHost(t), disktest.New()
			require.False(t, h.start(own).InDoubt(), "a new node has had no other disk")
			older := copyOf(own)
			h.start(own)
			next := one.next(h, own, older)
			require.Equal(t, one.inDoubt, h.start(next).InDoubt())
			require.Equal(t, one.inDoubt, h.start(next).InDoubt(), "after a restart")
		})
	}
}

func TestR14_DoubtEndsByLoggedRunTimeAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, disk := newHost(t), disktest.New()
		var logged atomic.Int64
		// run has a node see the log's run time take some values.
		run := func(values ...time.Duration) (inDoubt bool) {
			ctx, stop := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer stop()
			d := h.start(disk)
			logged.Store(int64(values[0]))
			go d.Run(ctx, func() time.Duration { return time.Duration(logged.Load()) })
			for _, value := range values {
				logged.Store(int64(value))
				time.Sleep(2 * time.Hour)
			}
			return d.InDoubt()
		}
		h.start(disk).NoteLack()
		time.Sleep(2 * doubt.Period)
		require.True(t, run(10*doubt.Period), "what passed before the start does not count")
		require.True(t, run(10*doubt.Period, 0, doubt.Period/2), "nor does a log that goes back")
		require.False(t, run(0, doubt.Period/2))
		require.False(t, h.start(disk).InDoubt())
	})
}

func TestR14_AWordIsForOneDisk(t *testing.T) {
	h := newHost(t)
	h.start(disktest.New())
	first, disk := h.start(disktest.New()).ID(), disktest.New()
	d := h.start(disk)
	require.Error(t, d.Accept(first))
	require.True(t, d.InDoubt())

	second := d.ID()
	require.NoError(t, d.Accept(second))
	require.NoError(t, d.Accept(second), "a repeat")
	d.NoteLack()
	require.False(t, d.InDoubt(), "its repairs may go on")
	require.False(t, h.start(disk).InDoubt())
}

func TestTK2_WithoutAStampOtherSignsOfAFormerDiskCount(t *testing.T) {
	for name, one := range map[string]struct{ stamped, marked, filled, seated, inDoubt bool }{
		"a new node":                        {},
		"upgraded on its own disk":          {marked: true, filled: true},
		"upgraded on an empty disk":         {marked: true, inDoubt: true},
		"without its state folder":          {filled: true},
		"without its state folder and disk": {seated: true, inDoubt: true},
		"with a new log on its own disk":    {stamped: true, marked: true, filled: true, seated: true},
	} {
		t.Run(name, func(t *testing.T) {
			h, disk := newHost(t), disktest.New()
			if one.stamped {
				h.start(disk)
			}
			if one.filled {
				require.NoError(t, disk.MkdirAll(folders[0], 0o700))
			}
			require.NoError(t, h.mark.Raise(highwater.Level{Founded: one.marked}))
			d := h.start(disk)
			if one.seated {
				d.NoteFormerSeat()
			}
			require.Equal(t, one.inDoubt, d.InDoubt())
			require.Equal(t, one.inDoubt, h.start(disk).InDoubt(), "after a restart")
		})
	}
}
