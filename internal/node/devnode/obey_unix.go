//go:build unix

package devnode

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// NewOrders is the signal that makes a node read its orders again.
const NewOrders = syscall.SIGUSR1

// orphanCheck is how often a node looks whether its folder has been removed,
// after which no command could find it to stop it.
const orphanCheck = 5 * time.Second

type follower struct {
	self        *site.Node
	dir         string
	controls    Controls
	presence    int // a descriptor
	profiler    profiler
	chills      uint64
	shortStints bool
}

// Obey puts a development cluster's orders in force, now and whenever they change,
// until stop. It does nothing for any other node. Call it before the node touches
// its data or the network, and call stop last.
func Obey(node *config.Node, controls Controls, logger *slog.Logger) (stop func(), err error) {
	if !node.Dev {
		return func() {}, nil
	}
	// Listen first: whoever sees the lock may signal.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, NewOrders)
	f := &follower{self: node.Self(), dir: node.Dir, controls: controls, profiler: profiler{dir: node.Dir}}
	if f.presence, err = claimPresence(node.Dir); err != nil {
		return nil, err
	}
	if err := f.follow(); err != nil {
		return nil, err
	}
	stopping := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { f.run(signals, stopping, logger) })
	return func() {
		close(stopping)
		running.Wait()
		signal.Ignore(NewOrders) // or it would kill a process that is restarting itself
	}, nil
}

func (f *follower) run(signals <-chan os.Signal, stopping <-chan struct{}, logger *slog.Logger) {
	var retry <-chan time.Time
	follow := func() {
		retry = nil
		if err := f.follow(); err != nil {
			logger.Error("cannot follow orders", "error", err)
			retry = time.After(time.Second)
		}
	}
	for {
		select {
		case <-signals:
			follow()
		case <-retry:
			follow()
		case <-time.After(pace.ToBeat(orphanCheck)):
			if f.orphaned() {
				_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
			}
		case <-stopping:
			if err := f.profiler.set(false); err != nil {
				logger.Error("cannot write profiles", "error", err)
			}
			return
		}
	}
}

func (f *follower) orphaned() bool {
	var stat syscall.Stat_t
	return syscall.Fstat(f.presence, &stat) == nil && stat.Nlink == 0
}

func (f *follower) follow() error {
	orders, err := ReadOrders(filepath.Join(f.dir, "..", ".."))
	if err != nil {
		return err
	}
	here := f.self.SiteID()
	f.controls.SetCut(orders.CutFrom[here], orders.CutFrom[here.Other()])
	f.controls.SetLinkRTT(orders.LinkRTT)
	f.controls.SetOffset(orders.Skew[f.self.NodeID()])
	if orders.ShortStints != f.shortStints {
		f.shortStints = orders.ShortStints
		f.controls.SetShortStints(orders.ShortStints)
	}
	if orders.Chills != f.chills {
		f.chills = orders.Chills
		f.controls.DropCaches()
	}
	if err := f.profiler.set(orders.Profile[f.self.NodeID()]); err != nil {
		return err
	}
	if _, err := syscall.Pwrite(f.presence, fmt.Appendf(nil, presenceFormat, os.Getpid(), orders.Serial), 0); err != nil {
		return fmt.Errorf("acknowledge orders: %w", err)
	}
	return nil
}
