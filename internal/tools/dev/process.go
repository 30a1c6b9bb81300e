package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/devnode"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// processPatience is how long processes get to start, die or obey. A thousand may share two cores.
	processPatience = 2 * time.Minute
	// stopPatience is how long Down waits for a clean stop before it kills.
	stopPatience = 10 * time.Second
	// portPatience covers the moment between a node's end and the release of its port.
	portPatience = 3 * time.Second
	// startsPerCore bounds the processes that are starting at one time.
	startsPerCore = 8
	logTailBytes  = 4 << 10
)

// Start starts those of a target's nodes that are down, and returns once they run.
func (c *Cluster) Start(ctx context.Context, target string) error {
	return c.change(ctx, target, func(nodes []*site.Node) error { return c.start(ctx, nodes) })
}

// Kill ends a target's nodes with SIGKILL, and returns once they are gone.
func (c *Cluster) Kill(ctx context.Context, target string) error {
	return c.change(ctx, target, func(nodes []*site.Node) error {
		if target == All {
			nodes = append(nodes, c.retired()...)
		}
		return c.kill(ctx, nodes)
	})
}

// KillTogether is Kill for several nodes at one moment.
func (c *Cluster) KillTogether(ctx context.Context, names []string) error {
	return c.change(ctx, All, func(nodes []*site.Node) error {
		return c.kill(ctx, slices.DeleteFunc(nodes, func(n *site.Node) bool { return !slices.Contains(names, n.Name) }))
	})
}

// Pause freezes a target's nodes. Their connections stay open.
func (c *Cluster) Pause(ctx context.Context, target string) error {
	return c.change(ctx, target, func(nodes []*site.Node) error {
		if err := c.signal(nodes, pauseSignal); err != nil {
			return err
		}
		return c.await(ctx, nodes, processPatience, "pause", func(p devnode.Presence) bool { return isPaused(p.PID) })
	})
}

// Resume wakes a target's nodes, and returns once orders given meanwhile are in force.
func (c *Cluster) Resume(ctx context.Context, target string) error {
	return c.change(ctx, target, func(nodes []*site.Node) error { return c.resume(ctx, nodes) })
}

// Down stops every node, paused ones too, and keeps the data.
func (c *Cluster) Down(ctx context.Context) error {
	return c.change(ctx, All, func(nodes []*site.Node) error {
		nodes = append(nodes, c.retired()...)
		if err := c.signal(nodes, syscall.SIGTERM, resumeSignal); err != nil {
			return err
		}
		if c.await(ctx, nodes, stopPatience, "stop", nil) == nil {
			return nil
		}
		return c.kill(context.WithoutCancel(ctx), nodes)
	})
}

// Destroy kills every node, frees the ports and removes the cluster's folder with all that is in it.
func (c *Cluster) Destroy(ctx context.Context) error {
	if err := c.Kill(ctx, All); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(c.Dir), c.withRegistry(ctx, func(string) error { return nil }))
}

func (c *Cluster) kill(ctx context.Context, nodes []*site.Node) error {
	if err := c.signal(nodes, syscall.SIGKILL); err != nil {
		return err
	}
	return c.await(ctx, nodes, processPatience, "die", nil)
}

func (c *Cluster) resume(ctx context.Context, nodes []*site.Node) error {
	if err := c.signal(nodes, resumeSignal); err != nil {
		return err
	}
	return c.deliver(ctx, nodes)
}

// signal sends each signal in turn to those of the nodes that run.
func (c *Cluster) signal(nodes []*site.Node, signals ...os.Signal) error {
	var processes []*os.Process
	for _, n := range nodes {
		process, err := c.find(n)
		if err != nil {
			return err
		}
		if process != nil {
			defer func() { _ = process.Release() }()
			processes = append(processes, process)
		}
	}
	// All are found first, so that a whole site goes as nearly at once as can be.
	for _, signal := range signals {
		for _, process := range processes {
			if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
				return fmt.Errorf("signal process %d: %w", process.Pid, err)
			}
		}
	}
	return nil
}

// find returns a handle on a node's process, or nil. It looks again once it has
// the handle, in case the node ended and another process got its number.
func (c *Cluster) find(n *site.Node) (*os.Process, error) {
	before, err := devnode.Look(c.NodeDir(n.Name))
	if err != nil || before.PID == 0 {
		return nil, err
	}
	process, err := os.FindProcess(before.PID)
	if err != nil {
		return nil, err
	}
	if after, err := devnode.Look(c.NodeDir(n.Name)); err != nil || after.PID != before.PID {
		return nil, errors.Join(err, process.Release())
	}
	return process, nil
}

// await returns once each node is gone, or done says so of it. done may be nil.
func (c *Cluster) await(ctx context.Context, nodes []*site.Node, patience time.Duration, verb string, done func(devnode.Presence) bool) error {
	deadline := time.Now().Add(patience)
	for len(nodes) > 0 {
		presence, err := devnode.Look(c.NodeDir(nodes[0].Name))
		switch {
		case err != nil:
			return err
		case presence.PID == 0 || done != nil && done(presence):
			nodes = nodes[1:]
		case time.Now().After(deadline):
			return vault.Errorf(vault.Unavailable, "%s did not %s within %v", nodes[0].Name, verb, patience)
		case !pace.Sleep(ctx, pollInterval):
			return ctx.Err()
		}
	}
	return nil
}

func (c *Cluster) start(ctx context.Context, nodes []*site.Node) error {
	var down []*site.Node
	// Ports are tried before any child is forked, since a child would briefly hold the trial's socket.
	for _, n := range nodes {
		if presence, err := devnode.Look(c.NodeDir(n.Name)); err != nil {
			return err
		} else if presence.PID != 0 {
			continue
		}
		err := pace.Retry(ctx, portPatience, func() error {
			if err := checkFree(ctx, n.Address); err != nil {
				return vault.Errorf(vault.Unavailable, "start %s: %v", n.Name, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		down = append(down, n)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(startsPerCore * runtime.GOMAXPROCS(0))
	for _, n := range down {
		group.Go(func() error { return c.startNode(ctx, n) })
	}
	return group.Wait()
}

func (c *Cluster) startNode(ctx context.Context, n *site.Node) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	dir := c.NodeDir(n.Name)
	command, err := c.spawn(dir)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	ended := make(chan struct{})
	go func() {
		_ = command.Wait() // its log says why
		close(ended)
	}()
	// Not even ctx ends this wait: until the node is present, no command could stop it.
	for deadline := time.Now().Add(processPatience); time.Now().Before(deadline); {
		if presence, err := devnode.Look(dir); err != nil || presence.Serial != 0 {
			return err
		}
		select {
		case <-ended:
			return c.exited(n.Name)
		case <-time.After(pollInterval):
		}
	}
	_ = command.Process.Kill()
	return vault.Errorf(vault.Unavailable, "%s did not start within %v", n.Name, processPatience)
}

func (c *Cluster) spawn(nodeDir string) (command *exec.Cmd, err error) {
	binary := c.Binary
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if binary, err = filepath.Abs(binary); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(filepath.Join(nodeDir, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command = exec.CommandContext(context.Background(), binary, "node", "--config", filepath.Join(nodeDir, nodeFile))
	if c.ForceFromSurvivors {
		command.Args = append(command.Args, "--force-from-survivors")
	}
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = nodeDir, log, log, detached()
	return command, startNode(command)
}

// exited describes a node that ended by itself, with the last line that it logged.
func (c *Cluster) exited(name string) error {
	path, last := filepath.Join(c.NodeDir(name), logFile), ""
	if log, err := os.Open(path); err == nil {
		defer log.Close()
		_, _ = log.Seek(-logTailBytes, io.SeekEnd) // a shorter log is read whole
		tail, _ := io.ReadAll(log)
		lines := slices.Collect(strings.Lines(string(tail)))
		if len(lines) > 0 {
			last = ": " + strings.TrimSpace(lines[len(lines)-1])
		}
	}
	return fmt.Errorf("%s has stopped%s (see %s)", name, last, path)
}
