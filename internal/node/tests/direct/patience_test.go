package direct_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// A mount and a block device both read through OpenFS.
func TestLI4_AMountsReadFailsSoonWhenTheNetworkIsLost(t *testing.T) {
	withCells(t, func(r rig) {
		id := r.Save(nodetest.Noise(1, 1<<20), backupOptions)
		l := r.laptop(barriers["dropped"])
		l.moveTo(r.Cluster.Machines...)
		l.command(func(o nodetest.Office) {
			ctx, cancel := context.WithTimeout(o.Ctx, 90*time.Second)
			defer cancel()
			mounted := o.OpenFS(ctx, id, client.ReadOptions{})
			defer mounted.Close()
			_, err := fs.Stat(mounted, "data")
			require.NoError(o.T, err)
			l.moveTo()
			_, err = fs.ReadFile(mounted, "data")
			require.ErrorIs(o.T, err, client.Unavailable)
			require.NoError(o.T, ctx.Err(), "a mount's read fails within 90 s if no site answers")
		})
	})
}

// backUpPastADeadCell changes some sources once the nodes that have their parents' trees have stopped, and gives their
// backups 90 s. The cell that gets a small backup's tree follows from its source's name, so there are several.
func backUpPastADeadCell(r rig, stopped []*nodetest.Machine) error {
	machine := r.Cluster.ClientWith(client.Options{Site: east, Cache: new(nodetest.MapCache), Network: r.network})
	backUp := func(ctx context.Context, source, files int) error {
		folder := client.FromFS(nodetest.Archive{Files: files, FileBytes: 100 + source})
		_, err := machine.Backup(ctx, folder, client.BackupOptions{Source: fmt.Sprint("server", source)})
		return err
	}
	const sources, files = 8, 1500
	for source := range sources {
		require.NoError(r.T, backUp(r.Ctx, source, files))
	}
	r.steered.Halt(stopped)
	time.Sleep(3 * time.Second)

	ctx, cancel := context.WithTimeout(r.Ctx, 90*time.Second)
	defer cancel()
	var all errgroup.Group
	for source := range sources {
		all.Go(func() error { return backUp(ctx, source, files+1) })
	}
	return errors.Join(all.Wait(), ctx.Err())
}

func TestLI4_ABackupDoesWithoutItsParentInAnotherCellThatIsDown(t *testing.T) {
	withCells(t, func(r rig) { require.NoError(r.T, backUpPastADeadCell(r, r.cell(1))) })
}

func TestKnownBug_LI4_ABackupWaitsMinutesForItsParentInACellThatIsDownAtBothSites(t *testing.T) {
	withCells(t, func(r rig) {
		twins := slices.DeleteFunc(slices.Clone(r.Cluster.Machines), func(m *nodetest.Machine) bool {
			return m.Config.Self().Cell != 1
		})
		err := backUpPastADeadCell(r, twins)
		knowntest.Expect(r.T, !errors.Is(err, context.DeadlineExceeded), "a backup whose own cell is well ends in 90 s")
	})
}

// portal is a laptop's network that can turn captive: a login page then answers every connection.
type portal struct {
	*laptop
	captive atomic.Bool
}

func (p *portal) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !p.captive.Load() {
		return p.laptop.Dial(ctx, address)
	}
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	go func() {
		_, _ = io.WriteString(far, "HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n")
		_ = far.Close()
	}()
	return near, nil
}

func TestLI5_ARunningBackupWaitsAtACaptivePortal(t *testing.T) {
	withCells(t, func(r rig) {
		hotel := &portal{laptop: r.laptop(barriers["dropped"])}
		hotel.moveTo(r.Cluster.Machines...)
		arrive := func() {
			hotel.captive.Store(true)
			hotel.moveTo()
			time.AfterFunc(2*time.Minute, func() {
				hotel.moveTo(r.Cluster.Machines...)
				hotel.captive.Store(false)
			})
		}
		data := &pausing{bytes.NewBuffer(nodetest.NoiseBytes(1, 3*backupBytes)), backupBytes, arrive}
		_, err := r.Cluster.ClientOn("", hotel).Backup(r.Ctx, client.Stream("data", data), backupOptions)
		require.NoError(r.T, err)
	})
}
