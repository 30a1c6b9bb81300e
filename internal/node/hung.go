package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A node whose disk hangs still answers pings, and whoever waits for it would wait for good. So it ends, and counts as down.

const (
	// pulseFile is written only to see that the disk answers, and never read.
	pulseFile  = "pulse"
	pulseEvery = 5 * time.Second
	// hungAfter is in seconds. They are counted one by one, so that a pause of the process is not taken for the disk's.
	hungAfter = 40
)

// watchDisks returns once each of the node's folders has answered, and then watches them until ctx ends.
func (n *node) watchDisks(ctx context.Context, watching *sync.WaitGroup) error {
	// The log soon meets a failure of the data folder, and ends the node. The keys may lie unused for an hour.
	pulses := map[string]func(){n.config.DataDir: func() { _ = n.pulse(n.config.DataDir) }}
	if n.config.KeyDir != "" {
		pulses[n.keyDir()] = func() { n.keys.NoteFolder(n.pulse(n.keyDir())) }
	}
	var found atomic.Pointer[stateFault]
	pulses[n.stateDir()] = func() { found.Store(n.checkState()) }
	n.reporters = append(n.reporters, func(report *api.NodeReport) {
		if fault := found.Load(); fault != nil {
			report.Problems = append(report.Problems, fault.problem)
			report.Unmarked = fault.ofMark && n.peers.Map().Level() >= vault.GuardLevel
		}
	})
	for dir, pulse := range pulses {
		if err := awaitPulse(dir, pulse); err != nil {
			return err
		}
		watching.Go(func() {
			for pace.Tick(ctx, pulseEvery) {
				if err := awaitPulse(dir, pulse); err != nil {
					n.end(err)
					return
				}
			}
		})
	}
	return nil
}

// stateFault is what is wrong with the state folder.
type stateFault struct {
	problem string
	ofMark  bool // even the high-water mark cannot be written
}

// checkState returns what is wrong with the state folder, if anything.
func (n *node) checkState() *stateFault {
	if err := n.mark.Check(); err != nil {
		if errors.Is(err, folder.ErrDisplaced) {
			n.abandon(err) // all that is kept there must be read afresh
		}
		return &stateFault{problem: "It cannot write its state folder, so it confirms no erasure: " + err.Error(), ofMark: true}
	}
	if err := n.mark.CheckAnnexes(); err != nil {
		return &stateFault{problem: "Its state folder takes no new files, so what it keeps there against old disks is out of date: " + err.Error()}
	}
	return nil
}

// awaitPulse fails if a write to a folder hangs.
func awaitPulse(dir string, pulse func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		pulse()
	}()
	for range hungAfter {
		select {
		case <-done:
			return nil
		case <-time.After(time.Second):
		}
	}
	return fmt.Errorf("%w: the disk of %s has not answered for %d seconds", ErrRestart, dir, hungAfter)
}

// pulse writes in place, which a full disk allows.
func (n *node) pulse(dir string) error {
	defer n.urgentWrites.Begin()()
	file, err := n.host.FS.OpenReadWrite(filepath.Join(dir, pulseFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
