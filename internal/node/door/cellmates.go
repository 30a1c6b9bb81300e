package door

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// A node that promises less than worthComparing asks nobody.
	worthComparing = 300 * time.Millisecond
	// It asks each cellmate every askGap, or every half of its wait: the later it is, the less.
	askGap = 300 * time.Millisecond
	// A cellmate's last commit shows its pace for at least proofLife.
	proofLife = 2 * time.Second
	// A node has lost touch if no cellmate has answered for leastSilence and an eighth of its own wait.
	leastSilence = 150 * time.Millisecond
)

// Cellmates compares a node's promise with those of the others, so that a client needs no second handshake to choose.
// When all are slow, none is named, and no client moves.
type Cellmates struct {
	Door  *Door
	Peers site.Peers

	mu         sync.Mutex
	words      map[vault.NodeID]*word
	asked      time.Time
	unanswered time.Time // when the first question since the last answer was put; zero if there is none
}

// word is what a cellmate last promised.
type word struct {
	promise *api.Promise
	asked   time.Time     // for that promise
	own     time.Duration // what this node promised then
	asking  bool
}

// Promises returns this node's promise, and that of a cellmate which is far quicker, if one is known. It never waits.
// See api.PromiseRequest for waited.
func (c *Cellmates) Promises(waited time.Duration) *api.Promises {
	reply := c.Own()
	wait := time.Duration(reply.Own.Wait)
	if c.Peers.Map().Level() < vault.LineLevel {
		return reply
	}
	for _, member := range c.Peers.Members() {
		if waited > 0 && wire.Slow(c.Peers.Node(member.NodeID())) {
			reply.Demoted = append(reply.Demoted, member.Id)
		}
	}
	if wait < worthComparing {
		return reply
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.asked) >= max(askGap, wait/2) {
		c.askAll(wait)
	}
	reply.OutOfTouch = !c.unanswered.IsZero() && time.Since(c.unanswered) > leastSilence+wait/8
	reply.Unsure = len(c.words) > 0
	found, proofLimit := 0, cmp.Or(waited, max(proofLife, 2*wait))
	for _, w := range c.words {
		theirs := w.now()
		proven := theirs != nil && time.Duration(theirs.ProofAge) < proofLimit
		reply.Unsure = reply.Unsure && !proven
		if !proven || !theirs.IsFarUnder(min(wait, w.own)) { // what has slowed this node since may have slowed all
			continue
		}
		if found++; rand.N(found) == 0 { // not the best, or all would crowd there
			reply.Quicker = theirs
		}
	}
	return reply
}

// Own is Promises without the comparison.
func (c *Cellmates) Own() *api.Promises {
	own := c.Door.Promise()
	own.Node = c.Peers.Self().Id
	return &api.Promises{Own: own}
}

// now returns the promise with the age that its proof has by now, or nil if it has none.
func (w *word) now() *api.Promise {
	if w.promise.GetProofAge() == 0 {
		return nil
	}
	promise := w.promise.CloneVT()
	promise.ProofAge += int64(time.Since(w.asked))
	return promise
}

// askAll asks the entry nodes, except those on this host, which have no other processors to offer.
func (c *Cellmates) askAll(own time.Duration) {
	c.asked = time.Now()
	known, self := c.words, c.Peers.Self()
	c.words = map[vault.NodeID]*word{}
	for _, member := range c.Peers.Map().Lineup(self.SiteID(), self.CellID()).Entries() {
		id := member.NodeID()
		if member.Host() == self.Host() || wire.Slow(c.Peers.Node(id)) {
			continue
		}
		w := cmp.Or(known[id], new(word))
		if c.words[id] = w; !w.asking {
			w.asking = true
			go c.ask(id, w, own)
		}
	}
	if c.unanswered.IsZero() && len(c.words) > 0 {
		c.unanswered = c.asked
	}
}

func (c *Cellmates) ask(id vault.NodeID, w *word, own time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
	defer cancel()
	asked := time.Now()
	reply, err := api.AskPromise.Call(ctx, c.Peers.Node(id), new(api.PromiseRequest))
	c.mu.Lock()
	defer c.mu.Unlock()
	if *w = (word{promise: reply.GetOwn(), asked: asked, own: own}); err == nil {
		c.unanswered = time.Time{}
	}
}
