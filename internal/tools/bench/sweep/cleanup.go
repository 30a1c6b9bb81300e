package sweep

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// A status asks every node, so it is read often only until the uploads have been let go.
	racePoll = 20 * time.Millisecond
	restPoll = time.Second
	// A cleanup may find a cell without a leader up to maxTries times, and the index has patience to catch up.
	maxTries = 20
	patience = 5 * time.Minute
)

// Cleanup describes the racing round's cleanup. Its times are in seconds from its start, until the slower site had got so far.
type Cleanup struct {
	Began time.Time `json:"began"`
	// Stored and Reclaimed count chunks, at each site.
	Stored    [vault.Sites]uint64 `json:"stored_chunks"`
	Reclaimed [vault.Sites]uint64 `json:"reclaimed_chunks"`
	// The first cycle condemns, and the second reclaims.
	FirstCycle  float64 `json:"first_cycle_seconds"`
	SecondCycle float64 `json:"second_cycle_seconds"`
	// OffDisks is when "gc --wait" returned, and OffIndex when the index was first seen after that to have no more entries than there are chunks.
	// The entries of nodes that are down do not count.
	OffDisks float64 `json:"off_disks_seconds"`
	OffIndex float64 `json:"off_index_seconds"`
	// Tries is more than 1 if that command said that it could not finish.
	Tries int `json:"tries"`
	// NodeCPU is what the nodes used until then, the uploads included. Those that were lost are taken to have been like the rest.
	NodeCPU float64 `json:"node_cpu_seconds"`
}

// cleaner runs one cleanup and watches it.
type cleaner struct {
	*Cleanup
	admin  *client.Client
	log    func(format string, args ...any)
	before *client.Status
}

func (c *cleaner) reached(figure *float64, what string) {
	*figure = time.Since(c.Began).Seconds()
	c.log("After %.1f s, %s.", *figure, what)
}

// collect is "gc --wait", run again if a cell does not answer. It returns how often it ran.
func collect(ctx context.Context, admin *client.Client) (tries int, err error) {
	for {
		_, err := admin.GC(ctx)
		if tries++; !errors.Is(err, client.Unavailable) || tries == maxTries || !pace.Sleep(ctx, restPoll) {
			return tries, err
		}
	}
}

// await reads the status until both sites pass a test.
func (c *cleaner) await(ctx context.Context, every time.Duration, passes func(now, before *client.SiteStatus) bool) (*client.Status, error) {
	for pace.Sleep(ctx, every) {
		now, err := c.admin.QuickStatus(ctx)
		if err != nil && !vault.Transient(err) {
			return nil, err
		}
		if err == nil && passes(&now.Sites[0], &c.before.Sites[0]) && passes(&now.Sites[1], &c.before.Sites[1]) {
			return now, nil
		}
	}
	return nil, context.Cause(ctx)
}

// run calls condemned when both sites have ended a cycle.
func (c *cleaner) run(ctx context.Context, condemned func()) (err error) {
	if c.before, err = c.admin.QuickStatus(ctx); err != nil {
		return err
	}
	c.Began = time.Now()
	all, watching := errgroup.WithContext(ctx)
	all.Go(func() (err error) {
		if c.Tries, err = collect(watching, c.admin); err == nil {
			c.reached(&c.OffDisks, "the chunks are off the disks")
		}
		return err
	})
	all.Go(func() error {
		if _, err := c.await(watching, racePoll, cyclesEnded(1)); err != nil {
			return err
		}
		condemned()
		c.reached(&c.FirstCycle, "the first cycle has ended and the uploads go")
		_, err := c.await(watching, restPoll, cyclesEnded(2))
		if err == nil {
			c.reached(&c.SecondCycle, "the second cycle has ended")
		}
		return err
	})
	if err := all.Wait(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, vault.Errorf(vault.Failed, "the index still has entries of reclaimed chunks"))
	defer cancel()
	after, err := c.await(ctx, restPoll, func(now, _ *client.SiteStatus) bool {
		return now.Reachable && now.Serves() && now.IndexEntries <= now.Chunks
	})
	if err != nil {
		return err
	}
	c.reached(&c.OffIndex, "the chunks are out of the index")
	for at, before := range c.before.Sites {
		now := after.Sites[at]
		c.Stored[at], c.Reclaimed[at] = before.Chunks, now.ReclaimedChunks-before.ReclaimedChunks
		c.NodeCPU += now.CPU.Duration().Seconds() - before.CPU.Duration().Seconds()*float64(now.NodesUp)/float64(before.NodesUp)
	}
	return nil
}

func cyclesEnded(count uint64) func(now, before *client.SiteStatus) bool {
	return func(now, before *client.SiteStatus) bool { return now.CleanupCycle >= before.CleanupCycle+count }
}
