package rebuild

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// No count shows a lock, a hold or a case, but each has an entry in a trail, which both sites keep and give back to each other.
// So a mark holds the number of each trail's last such entry, once both sites have it. A log with none from there on is old (R16).

const (
	// furthestBack bounds a node's first look, which finds what earlier releases did not mark.
	furthestBack = 1 << 16
	// raisePatience bounds how long a change that is made waits for the marks.
	raisePatience = 5 * time.Second
)

var (
	raiseCall      = wire.NewMethod[Marks, Raised]("rebuild.raise", vault.RoleNode, wire.OnceJoined)
	errTooFewMarks = vault.Errorf(vault.Unavailable, "too few nodes have raised their high-water marks")
)

// protections is what one node has read of the trails. While its cell is current, they only grow.
type protections struct {
	mu         sync.Mutex
	read, last [vault.Sites]uint64
	raised     uint64 // the entry of this site's trail for which it has had the marks raised
}

// lastProtection returns the number of a trail's last such entry, given how many entries both sites have.
func (s *Service) lastProtection(origin vault.Site, shared uint64) uint64 {
	p := &s.protections
	p.mu.Lock()
	after := max(p.read[origin], shared-min(shared, furthestBack))
	p.mu.Unlock()
	var found uint64
	if shared > after {
		state, release := s.Log.Snapshot()
		found = catalog.LastProtection(state, origin, after, shared)
		release()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.read[origin], p.last[origin] = max(p.read[origin], shared), max(p.last[origin], found)
	return p.last[origin]
}

// sharedProtections returns those that both sites are logged to have.
func (s *Service) sharedProtections() (level highwater.Level) {
	for origin := range vault.Site(vault.Sites) {
		level.Protected[origin] = s.lastProtection(origin, view(s, func(r rsm.Reader) uint64 {
			length, _ := catalog.TrailEnd(r, origin)
			if origin == s.Peers.Self().SiteID() {
				return min(length, catalog.TrailCopied(r))
			}
			return length
		}))
	}
	return level
}

func (s *Service) markProtections() error {
	if level := s.sharedProtections(); level.Beyond(s.Mark.Value()) != (highwater.Level{}) {
		if err := s.Mark.Raise(level); err != nil {
			return err
		}
	}
	return s.nameProtections()
}

// RaiseMarks has all but two nodes at each site mark the protections among those entries of this site's trail that the twin has copied.
// With more of them down, half of them will do.
func (s *Service) RaiseMarks(ctx context.Context, copied uint64) error {
	if s.Stage() < Stage_OPEN {
		return nil
	}
	self, p := s.Peers.Self(), &s.protections
	var level highwater.Level
	last := s.lastProtection(self.SiteID(), copied)
	p.mu.Lock()
	raised := p.raised
	p.mu.Unlock()
	if level.Protected[self.Site] = last; last <= raised {
		return nil
	}
	var sites sync.WaitGroup
	var done [vault.Sites]bool
	for at := range vault.Site(vault.Sites) {
		sites.Go(func() { done[at] = s.raiseAt(ctx, s.Peers.Map().Members(at, self.CellID()), marksAt(level)) })
	}
	if sites.Wait(); !done[0] || !done[1] {
		return errTooFewMarks
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.raised = max(p.raised, last)
	return nil
}

func (s *Service) raiseAt(ctx context.Context, nodes []*site.Node, marks *Marks) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, raisePatience)
	defer cancel()
	results := make(chan *Raised, len(nodes)) // nil for a node that has failed
	for _, node := range nodes {
		go func() {
			reply, err := raiseCall.Call(ctx, s.Peers.Node(node.NodeID()), marks)
			if err != nil {
				reply = nil
			}
			results <- reply
		}()
	}
	raised, needed := 0, 0
	for range nodes {
		if reply := <-results; reply != nil {
			raised, needed = raised+1, max(needed, int(reply.Needed))
		}
		if len(nodes)-raised <= vault.CellFailures {
			return true
		}
	}
	return raised >= cmp.Or(needed, marksNeededByMap(nodes))
}

func (s *Service) serveRaise(ctx context.Context, _ *vault.Identity, marks *Marks) (*Raised, error) {
	return &Raised{Needed: s.marksNeededHere()}, s.raise(ctx, marks)
}

func (s *Service) raise(ctx context.Context, marks *Marks) error {
	if marks.KeepHold != nil {
		return s.keepHolds(marks.KeepHold)
	}
	if marks.Alone > 0 && s.Stage() >= Stage_READING {
		return s.Mark.Raise(highwater.Level{Alone: marks.Alone})
	}
	if s.Stage() < Stage_OPEN {
		return s.errCatchingUp()
	}
	if len(marks.Milestones) > 0 {
		return s.raiseCommit(marks)
	}
	level := highwater.Level{Protected: marks.level().Protected}
	if err := s.Mark.Raise(level); err != nil {
		return err
	}
	err := s.nameRaised(ctx, level)
	s.KeepSpare()
	return err
}

func (s *Service) errCatchingUp() error {
	return vault.Errorf(vault.Unavailable, "%s is catching up", s.Peers.Self().Name)
}

func (s *Service) levelNow(marks highwater.Level) highwater.Level {
	state, release := s.Log.Snapshot()
	defer release()
	return levelBy(state, marks)
}

// levelBy is levelOf, with those of the marks' protections that the log has.
func levelBy(r rsm.Reader, marks highwater.Level) highwater.Level {
	level := levelOf(r)
	for origin, number := range marks.Protected {
		if number > 0 && provenFrom(r, vault.Site(origin), number) != nil {
			level.Protected[origin] = number
		}
	}
	return level
}
