package cleanup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	// coordinatingCell records its site's cycles, and its leader drives them.
	coordinatingCell vault.CellID = 0
	// longestNap is how soon a waiting coordinator notices a shorter interval in the settings.
	longestNap  = 5 * time.Second
	shortestNap = 10 * time.Millisecond
	// A failed cycle is tried again after a pause that doubles up to the longest.
	firstPause   = 10 * time.Millisecond
	longestPause = 2 * time.Second
	// failureShownFor is how long a failure stays a problem if the next try neither fails nor finishes.
	failureShownFor = 30 * time.Second
	// slowCycle is how much longer than an upload's timeout a cycle may run before it is a problem.
	slowCycle = 15 * time.Minute
	// cyclesPerDeadline leaves half of the compaction deadline for compaction, after
	// the two cycles that condemn and reclaim.
	cyclesPerDeadline = 4
)

// coordinator runs a site's cycles, one at a time.
type coordinator struct {
	*Service
	asked pace.Bell
	tried pace.Broadcast // an attempt at a cycle has ended
	leaps atomic.Int64   // how often it has skipped to a cell's cycle

	// What the survey before the last self-started cycle found. Only run uses it.
	surveyed *Survey

	mu       sync.Mutex
	wanted   uint64 // run until this cycle has finished
	cells    uint32 // the next cycle lists at least these
	failure  error  // of the last attempt
	failedAt time.Time
}

func newCoordinator(s *Service) *coordinator {
	return &coordinator{Service: s, asked: pace.NewBell(), surveyed: &Survey{}}
}

func (c *coordinator) newest() (record *Record) {
	c.Log.View(func(r rsm.Reader) { record = Newest(r) })
	return record
}

func (c *coordinator) run(ctx context.Context) {
	// A new leader looks soon, so that frequent changes of leader do not starve cleanup.
	var looked time.Time
	pause := firstPause
	for ctx.Err() == nil {
		nap := max(min(c.interval()-time.Since(looked), longestNap), shortestNap)
		if looked.IsZero() {
			nap = max(min(c.interval(), longestNap), shortestNap)
		}
		if c.due() {
			if c.attempt(ctx) {
				pause = firstPause
				continue
			}
			nap, pause = pause, min(2*pause, longestPause)
		}
		select {
		case <-ctx.Done():
		case <-c.asked:
		case <-time.After(nap):
		}
		if !c.due() && time.Since(looked) >= c.interval() {
			looked = time.Now()
			if c.mayHaveWork(ctx) {
				c.want(1, 0)
			}
		}
	}
}

func (c *coordinator) interval() time.Duration {
	settings := c.Peers.Map().Settings
	return time.Duration(min(settings.CleanupInterval, settings.CompactionDeadline/cyclesPerDeadline))
}

func (c *coordinator) due() bool {
	record := c.newest()
	c.mu.Lock()
	defer c.mu.Unlock()
	return !record.Finished || record.Cycle < c.wanted
}

// want asks for cycles after the newest that has begun, and returns the last of them.
func (c *coordinator) want(cycles, cells uint32) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.newest().Cycle + uint64(cycles)
	c.wanted, c.cells = max(c.wanted, last), max(c.cells, cells)
	c.asked.Ring()
	return last
}

// mayHaveWork surveys the cells. One that does not answer counts as work, so
// that the cycle stalls and is reported.
func (c *coordinator) mayHaveWork(ctx context.Context) bool {
	before := c.surveyed
	now, err := c.surveySite(ctx, c.Peers.Self().SiteID(), surveyMethod, once)
	if err != nil {
		return true
	}
	c.surveyed = now
	return now.Unsettled || before.Unsettled || now.Changes != before.Changes
}

// attempt takes the newest cycle, or a new one, to its end, and reports whether it got there.
func (c *coordinator) attempt(ctx context.Context) bool {
	err := c.cycle(ctx)
	c.mu.Lock()
	if err != nil && c.failure == nil && ctx.Err() == nil {
		c.Logger.Warn("the cleanup cycle is held up", "error", err)
	}
	c.failure, c.failedAt = err, time.Now()
	c.mu.Unlock()
	c.tried.Raise()
	return err == nil
}

// leap skips to the cycle of a cell that is ahead, as one is whose disks are from before its site was refilled (R16).
// That cell would sweep nothing, and no other would answer its uploads' claims.
func (c *coordinator) leap(ctx context.Context) error {
	if c.SiteBegun == nil {
		return nil
	}
	begun, record := uint64(c.SiteBegun(ctx)), c.newest()
	if begun <= record.Cycle {
		return nil
	}
	defer c.leaps.Add(1)
	cells := max(record.Cells, uint32(len(c.Peers.Map().Cells)))
	return (&Record{Cycle: begun, Cells: cells, BegunUnixMilli: c.Clock.Now().UnixMilli(), Recovered: true}).propose(ctx, c.Log)
}

func (c *coordinator) cycle(ctx context.Context) error {
	if err := c.leap(ctx); err != nil {
		return err
	}
	record := c.newest()
	if record.Finished {
		c.mu.Lock()
		cells := max(c.cells, record.Cells, uint32(len(c.Peers.Map().Cells)))
		c.mu.Unlock()
		next := &Record{Cycle: record.Cycle + 1, Cells: cells, BegunUnixMilli: c.Clock.Now().UnixMilli()}
		if err := next.propose(ctx, c.Log); err != nil {
			return err
		}
		// Another leader's record may have won, and only the logged list counts (R9).
		record = c.newest()
	}
	request, began := &SweepRequest{Cycle: record.Cycle, Cells: record.Cells}, time.Now()
	if err := c.findUnmarked(ctx, request); err != nil {
		return err
	}
	err := c.eachCellPatiently(ctx, int(record.Cells), func(ctx context.Context, id vault.CellID) error {
		_, err := sweepMethod.Call(ctx, c.cell(id), request)
		return err
	})
	if err != nil {
		return err
	}
	c.Logger.Info("every cell has swept", "cycle", record.Cycle, "took", time.Since(began))
	c.mu.Lock()
	last := record.Cycle >= c.wanted
	c.mu.Unlock()
	if last {
		if err := c.Packs.AnnounceDuplicates(ctx); err != nil && ctx.Err() == nil {
			c.Logger.Warn("some cells have not heard which chunks are stored twice", "error", err)
		}
	}
	record.Finished = true
	return record.propose(ctx, c.Log)
}

// eachCellPatiently gives each cell its own time for an election. In a large site one or another is often holding one.
func (c *coordinator) eachCellPatiently(ctx context.Context, cells int, call func(context.Context, vault.CellID) error) error {
	return c.eachCell(ctx, c.Peers.Self().SiteID(), cells, func(ctx context.Context, id vault.CellID) error {
		return patiently(ctx, func() error { return call(ctx, id) })
	})
}

// findUnmarked asks once, for all, the cells that should hold no backups. Or each cell would call
// every other. The map only says whom to ask: what counts is their own answer (R9).
func (c *coordinator) findUnmarked(ctx context.Context, request *SweepRequest) error {
	var mu sync.Mutex
	cells := c.Peers.Map().Cells
	return c.eachCellPatiently(ctx, min(int(request.Cells), len(cells)), func(ctx context.Context, id vault.CellID) error {
		if !cells[id].Joining {
			return nil
		}
		reply, err := marksMethod.Call(ctx, c.cell(id), &MarksRequest{Cycle: request.Cycle, Cell: uint32(id)})
		if err == nil && reply.None {
			mu.Lock()
			defer mu.Unlock()
			request.Unmarked = append(request.Unmarked, uint32(id))
		}
		return err
	})
}

// runCycles waits for the cycles, and fails if an attempt at one does.
func (s *Service) runCycles(ctx context.Context, t *tenure, request *RunRequest) (*Empty, error) {
	c := t.coordinator
	if c == nil {
		return nil, vault.Errorf(vault.Invalid, "only cell %d runs cleanup cycles", coordinatingCell)
	}
	// A deposed leader may not know of cycles that began before this request.
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	tried, leaps := c.tried.Next(), c.leaps.Load()
	for last := c.want(max(request.Cycles, 1), request.Cells); ; {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-tried:
		}
		tried = c.tried.Next()
		record := c.newest()
		switch now := c.leaps.Load(); {
		case now != leaps: // the numbers in between were never run
			leaps, last = now, c.want(max(request.Cycles, 1), request.Cells)
		case record.Cycle >= last && record.Cells < request.Cells:
			last = c.want(1, request.Cells)
		case record.Cycle > last && request.Cells == 0, record.Cycle >= last && record.Finished:
			return &Empty{}, nil
		}
		if _, err := c.lastFailure(); err != nil {
			return nil, err
		}
	}
}

func (c *coordinator) lastFailure() (ago time.Duration, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.failedAt), c.failure
}

// problem describes a stalled cycle, or is empty.
func (c *coordinator) problem() string {
	record := c.newest()
	if record.Finished {
		return ""
	}
	age := max(c.Clock.Now().Sub(time.UnixMilli(record.BegunUnixMilli)), 0).Round(time.Second)
	reason := "an open upload has not moved on or ended"
	if ago, err := c.lastFailure(); err != nil && ago < failureShownFor {
		reason = err.Error()
	} else if age < slowCycle+time.Duration(c.Peers.Map().Settings.UploadTimeout) {
		return ""
	}
	return fmt.Sprintf("Cleanup cycle %d began %s ago and is stalled, so erased bytes stay on disk: %s.", record.Cycle, age, reason)
}
