package check

import (
	"cmp"
	"context"
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A cell's leader checks by itself, a batch at a time, and saves a cursor after each.
//
//   - The daily check takes the backups that were filed since the last, and all those of one share of the sources.
//   - A search takes the backups that reach a lost slot, and those that are marked as damaged. It runs when the site's
//     losses change, and while any backup is marked, daily and for each new leader. It goes ahead of the daily check.

// Pace is the routine's timing and the sizes of its steps.
type Pace struct {
	// Every is the time between two daily checks.
	Every time.Duration
	// LeastReign keeps them away from whatever has just changed the leader.
	LeastReign time.Duration
	// Poll is how often a leader looks whether the losses have changed, and Retry follows a step that has failed.
	Poll, Retry time.Duration
	// Step bounds the backups that one batch passes, and so what a new leader repeats.
	Step int
	// Share is about how many backups a share has, until there are maxShares.
	Share uint64
}

var usualPace = Pace{Every: 24 * time.Hour, LeastReign: time.Hour, Poll: 3 * time.Second, Retry: time.Minute, Step: 16 << 10, Share: 1024}

// maxShares is a power of two.
const maxShares = 32

// sharesFor returns a power of two. So a source whose turn it is among more shares has its turn among fewer too,
// and none waits for over maxShares days, however the store grows or shrinks.
func (p Pace) sharesFor(backups uint64) uint32 {
	shares := uint32(1)
	for shares < maxShares && uint64(shares)*p.Share < backups {
		shares *= 2
	}
	return shares
}

func hasTurn(source string, day uint64, shares uint32) bool {
	return crc32.ChecksumIEEE([]byte(source))%shares == uint32(day%uint64(shares))
}

// routine decides what a leader checks by itself.
type routine struct {
	Pace
	log   rsm.Log
	now   func() time.Time
	save  func(context.Context, *Cursor) error
	check func(context.Context, rsm.Reader, *batch, depth) error
	// failed is told why a step will be tried again.
	failed func(error)

	// own stands in for the log's cursor, and outlives a reign, which may not last a day.
	own atomic.Pointer[Cursor]
}

func newRoutine(s *service) *routine {
	return &routine{
		Pace: cmp.Or(s.Pace, usualPace), log: s.Log, now: s.Clock.Now, save: s.saveCursor, check: s.checkUnasked,
		failed: func(err error) { s.Logger.Warn("the routine check did not finish", "error", err) },
	}
}

func (s *service) checkUnasked(ctx context.Context, state rsm.Reader, b *batch, how depth) error {
	if err := s.requireWhole(state); err != nil {
		return err
	}
	reply := new(api.CheckReply)
	err := s.checkBatch(ctx, state, b, how, routineAtOnce, reply)
	if reply.DamagedBackups > 0 {
		s.Logger.Error("backups are damaged; run lockvault check", "backups", reply.DamagedBackups)
	}
	return err
}

// lossesIn returns a number that changes when the site's lost slots or the cell's lost keys do, and is 0 for none.
func lossesIn(state rsm.Reader) uint64 {
	return packdir.List_LOST.Digest(state) + uint64(len(catalog.LostKeys(state)))
}

// reign is one leader's time at the routine.
type reign struct {
	*routine
	cursor  *Cursor
	saved   bool // the log has had a cursor
	elected time.Time
	// seen is the losses that the last search of this reign began with.
	seen uint64
	// marksDue has the marked backups checked again, if there may be any.
	marksDue bool
}

func (r *routine) lead(ctx context.Context, _ uint64) {
	g := &reign{routine: r, elected: time.Now(), marksDue: true}
	g.cursor, g.saved = r.resume()
	for pace.Tick(ctx, r.Poll) {
		if !g.saved && time.Since(g.elected) >= r.LeastReign { // or nodes that keep restarting would keep putting the first day off
			g.saved = r.save(ctx, g.cursor) == nil
		}
		for g.plan(); g.cursor.Search != nil || g.dailyMayRun(); g.plan() {
			if err := g.step(ctx); ctx.Err() != nil {
				return
			} else if err != nil {
				r.failed(err)
				pace.Sleep(ctx, r.Retry)
			}
		}
	}
}

// resume returns the log's cursor, or else this node's, or else a new one, to which all backups so far are old.
func (r *routine) resume() (_ *Cursor, saved bool) {
	state, release := r.log.Snapshot()
	defer release()
	applied := r.log.Applied()
	if c := savedCursor(state, applied); c != nil {
		return c, true
	}
	r.own.CompareAndSwap(nil, &Cursor{Began: r.now().UnixMilli(), Filed: applied})
	return r.own.Load().CloneVT(), false
}

func (g *reign) dailyMayRun() bool {
	return g.cursor.Daily != nil && time.Since(g.elected) >= g.LeastReign
}

// plan begins the daily check or a search, if one is due.
func (g *reign) plan() {
	applied := g.log.Applied() // before the snapshot, which then has all that was filed up to it
	state, release := g.log.Snapshot()
	defer release()
	c := g.cursor
	// A clock that has jumped either way brings the check forward, and never puts it off.
	if c.Daily == nil && g.now().Sub(time.UnixMilli(c.Began)).Abs() >= g.Every && time.Since(g.elected) >= g.LeastReign {
		backups, _ := catalog.Totals(state)
		c.Began, c.Daily = g.now().UnixMilli(), &Daily{UpTo: applied, Shares: g.sharesFor(backups)}
		g.marksDue = true
	}
	if c.Search != nil {
		return
	}
	if losses := lossesIn(state); losses != g.seen || g.marksDue && catalog.MayHaveDamaged(state) {
		c.Search = &Search{Losses: losses}
	}
	g.marksDue = false
}

// step checks one batch, and moves the cursor past it.
func (g *reign) step(ctx context.Context) error {
	if err := g.log.Barrier(ctx); err != nil {
		return err
	}
	state, release := g.log.Snapshot()
	defer release()
	next, advance := g.cursor.CloneVT(), advanceDaily
	if next.Search != nil {
		advance = advanceSearch
	}
	if b, how := advance(state, next, g.Step); len(b.sources) > 0 {
		if err := g.check(ctx, state, b, how); err != nil {
			return err
		}
	}
	if ended := g.cursor.Search; ended != nil && next.Search == nil {
		g.seen, g.marksDue = ended.Losses, false
	}
	g.cursor = next
	g.own.Store(next.CloneVT())
	return g.save(ctx, next)
}

// advanceSearch returns a search's next batch, and moves the cursor past it.
func advanceSearch(state rsm.Reader, c *Cursor, most int) (b *batch, _ depth) {
	anyLost := packdir.ListedLosses(state) > 0
	b, c.Search.Place = gather(state, bySource(state, c.Search.Place, nil), func(b *catalog.Backup) bool {
		return b.Damaged || anyLost && packdir.ReachesLoss(state, b.EncodedRefs(state)...)
	}, most)
	if c.Search.Place == nil {
		c.Search = nil
	}
	return b, tables
}

// advanceDaily is advanceSearch for the daily check.
func advanceDaily(state rsm.Reader, c *Cursor, most int) (b *batch, _ depth) {
	d := c.Daily
	inShare := func(source string) bool { return hasTurn(source, c.Day, d.Shares) }
	if !d.AtOld {
		outside := func(b *catalog.Backup) bool { return !inShare(b.Source) }
		b, d.Place = gather(state, newlyFiled(state, d.Place, c.Filed, d.UpTo), outside, most)
		d.AtOld = d.Place == nil
	} else if b, d.Place = gather(state, bySource(state, d.Place, inShare), nil, most); d.Place == nil {
		c.Day, c.Filed, c.Daily = c.Day+1, d.UpTo, nil
	}
	return b, directory
}
