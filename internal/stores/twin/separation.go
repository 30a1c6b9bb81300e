package twin

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// separation measures, on the monotonic clock, how long this node has been out of touch with the twin and in touch
// with it. The leader logs that with its ticks, as the catalog's pause in expiry.
//
// A silence of up to inTouchFor counts as time in touch, since a request waits that long for the twin.
// A longer one counts as time apart, from its start.
type separation struct {
	mu sync.Mutex
	// counted is the moment up to which time has been counted. It is zero until begin.
	counted time.Time
	// silent is set from when a silence has proved long, until the twin answers.
	silent bool
	// apart and together have yet to be logged. All of together came after all of apart.
	apart, together time.Duration
	// pause is this node's own count, for when it becomes leader. The last leader may not have logged all of it.
	pause time.Duration
	// twins is the other site's pause, until a tick has logged it.
	twins time.Duration
}

// begin starts the first silence.
func (p *separation) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counted = time.Now()
}

// forget drops all that has been measured so far.
func (p *separation) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.countSilence(time.Now())
	p.silent, p.apart, p.together, p.pause = false, 0, 0, 0
}

// heard notes that the twin has just answered.
func (p *separation) heard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.countSilence(now)
	together := now.Sub(p.counted)
	p.together, p.pause = p.together+together, catalog.NextPause(p.pause, 0, together)
	p.counted, p.silent = now, false
}

// silentSince counts the time since a moment as time apart, although it was taken for time in touch.
func (p *separation) silentSince(moment time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silent || !moment.Before(p.counted) {
		return
	}
	if p.pause > 0 { // that time has also worn an earlier pause down
		moment = moment.Add(moment.Sub(p.counted))
	}
	p.counted, p.silent = moment, true
}

// countSilence counts the present silence as time apart, if it is a long one. The caller holds mu.
func (p *separation) countSilence(now time.Time) {
	silence := now.Sub(p.counted)
	if p.counted.IsZero() || !p.silent && silence <= inTouchFor {
		return
	}
	p.apart, p.together, p.pause = p.apart+silence, 0, catalog.NextPause(p.pause, silence, 0)
	p.counted, p.silent = now, true
}

// unlogged reports whether there is time apart that no tick has logged.
func (p *separation) unlogged() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.countSilence(time.Now())
	return p.apart > 0
}

// fill moves what has been measured into a tick. A node that does not know how much of that is in the log
// already, since it is a new leader or its last tick failed, gives its own count as the least that the pause can be.
func (p *separation) fill(tick *catalog.Tick, followsOwnTick bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.countSilence(time.Now())
	if followsOwnTick {
		// Time in touch comes in steps of touchGap, and a tick counts no more of it than its own length.
		// The rest waits for the next tick.
		tick.Apart, tick.Together = int64(p.apart), min(int64(p.together), tick.Elapsed)
		p.together -= time.Duration(tick.Together)
	} else {
		tick.LeastPause, p.together = int64(p.pause), 0
	}
	tick.LeastPause = max(tick.LeastPause, int64(p.twins))
	p.apart, p.twins = 0, 0
}

// takeUp has the next tick raise the pause to the other site's.
func (p *separation) takeUp(twins time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.twins = twins
}

// logSeparation ticks while the sites are apart, so that a power cut loses little of the count.
func (l *leader) logSeparation(ctx context.Context) (time.Duration, error) {
	if !l.separation.unlogged() {
		return touchGap, nil
	}
	return inTouchFor, l.ticker.tick(ctx)
}

// watchCellZero has the time in which no cell 0 answers count as time apart. Nobody can then hold this cell's sources
// or change their policies, while its countdowns run on.
func (l *leader) watchCellZero(ctx context.Context) {
	answered := time.Now()
	for gap := touchGap; l.cell != 0 && pace.Sleep(ctx, gap); {
		asked := time.Now()
		away := l.hasCatalog() && l.config.ConfirmMap(ctx) != nil
		wasAway := l.cellZeroAway.Swap(away)
		if ctx.Err() == nil && !wasAway && (away || time.Since(asked) > inTouchFor) {
			l.separation.silentSince(answered)
		}
		gap = touchGap
		if !away {
			gap, answered = inTouchFor, time.Now()
		}
	}
}

func (s *Service) missesCellZero() bool {
	l := s.leading.Load()
	return l != nil && l.cellZeroAway.Load()
}

// takeUpTwinsPause logs the twin's pause whenever the two have met again. A site that was off, or has lost its disks, has counted
// nothing, and the other may lose its own disks next.
func (l *leader) takeUpTwinsPause(ctx context.Context) {
	var met bool
	var missedThen uint64
	for pace.Sleep(ctx, pace.ToBeat(touchGap)) {
		missed := l.missedTouches.Load()
		if met && missed == missedThen || !l.InTouch() {
			continue
		}
		there, err := l.probeTwin(ctx, &ProbeRequest{Tick: true})
		// Two sites that have both counted differ by a tick.
		if theirs := time.Duration(there.GetExpiryPause()); theirs > view(l.Service, catalog.ExpiryPause)+inTouchFor {
			l.separation.takeUp(theirs)
			err = l.ticker.tick(ctx)
		}
		met, missedThen = err == nil, missed
	}
}
