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

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A node whose disk hangs still answers pings, and whoever waits for it would wait for good. So it ends, and counts as down.

const (
	// pulseFile is written only to see that the disk answers, and never read.
	pulseFile  = "pulse"
	pulseEvery = 5 * time.Second
	// hungAfter is in seconds. They are counted one by one, so that a pause of the process is not taken for the disk's.
	hungAfter = 30
)

// watchDisks returns once each of the node's folders has answered, and then watches them until ctx ends.
func (n *node) watchDisks(ctx context.Context, watching *sync.WaitGroup) error {
	var stateFault atomic.Pointer[error]
	folders := map[string]func(error){n.config.DataDir: func(error) {}} // the stores report their own failures
	if n.config.KeyDir != "" {
		folders[n.keyDir()] = func(error) {}
	}
	if n.mark != nil {
		folders[n.stateDir()] = func(err error) { stateFault.Store(&err) }
		n.reporters = append(n.reporters, func(report *api.NodeReport) {
			if err := *stateFault.Load(); err != nil {
				report.Problems = append(report.Problems, "It cannot write its state folder, so it confirms no erasure: "+err.Error())
			}
		})
	}
	for dir, note := range folders {
		if err := n.awaitPulse(dir, note); err != nil {
			return err
		}
		watching.Go(func() {
			for pace.Sleep(ctx, pulseEvery) {
				if err := n.awaitPulse(dir, note); err != nil {
					n.end(err)
					return
				}
			}
		})
	}
	return nil
}

// awaitPulse fails if a write hangs. One that returns has its outcome noted.
func (n *node) awaitPulse(dir string, note func(error)) error {
	outcome := make(chan error, 1)
	go func() { outcome <- n.pulse(dir) }()
	for range hungAfter {
		select {
		case err := <-outcome:
			note(err)
			return nil
		case <-time.After(time.Second):
		}
	}
	return fmt.Errorf("%w: the disk of %s has not answered for %d seconds", ErrRestart, dir, hungAfter)
}

// pulse writes in place, which a full disk allows.
func (n *node) pulse(dir string) error {
	file, err := n.host.FS.OpenReadWrite(filepath.Join(dir, pulseFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
