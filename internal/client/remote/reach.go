package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A firewall or a proxy may let a client reach only a few nodes. Nobody tells it which, so it goes by its own dials:
// a site is narrow while some of its nodes have taken a connection, and more have not than a cell may lose or than have.
//
// At a narrow site, calls keep to the nodes that were reached, and a gateway passes on the bytes of the others.
// One further node at a time is dialled in the background, so a site that only seemed narrow soon stops being so.
// The cache keeps the nodes that were reached. A later command turns to them as soon as its first choice fails, or it spreads out.
// The site is then narrow at once, until a node that is not among them answers.
// A site of which the cache has no note is taken to be like the other, until two more of its nodes have answered than not.
// All this only steers calls: no answer depends on it.

const (
	reachedPurpose = "reached nodes v1 "
	// maxNoted bounds the nodes of one site in the cache's note.
	maxNoted = 64
	// missedAfter is shorter than hedgeAfter, so a dial that lost a race by its silence counts as missed.
	missedAfter = hedgeAfter * 3 / 4
	// The pause after a background dial that failed doubles between these. A proxy may spend minutes on each.
	firstScoutPause, longestScoutPause = time.Second, 30 * time.Second
)

// dials holds how the last dial of each address went.
type dials struct {
	misses  atomic.Int64 // how many are false
	mu      sync.Mutex
	reached map[string]bool
	changes uint64
}

func (d *dials) note(address string, reached bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, known := d.reached[address]
	if known && before == reached {
		return
	}
	if !reached {
		d.misses.Add(1)
	} else if known {
		d.misses.Add(-1)
	}
	if d.reached == nil {
		d.reached = map[string]bool{}
	}
	d.reached[address] = reached
	d.changes++
}

// begin follows a dial, until end is called with its outcome. One that is cancelled early says nothing.
func (d *dials) begin(ctx context.Context, address string) (end func(error)) {
	var slow sync.WaitGroup
	slow.Add(1)
	timer := time.AfterFunc(missedAfter, func() { d.note(address, false); slow.Done() })
	return func(err error) {
		if !timer.Stop() {
			slow.Wait()
		}
		if err == nil || ctx.Err() == nil {
			d.note(address, err == nil)
		}
	}
}

// siteReach sums up the dials of one site's nodes. It never changes.
type siteReach struct {
	reached         map[vault.NodeID]bool
	missed, untried []*site.Node
	asNoted         bool // all that were reached are in the cache's note
	presumed        bool // the cache has a note of the other site alone
}

func (s *siteReach) isNarrow() bool {
	if len(s.reached) == 0 || len(s.missed)+len(s.untried) == 0 {
		return false
	}
	if s.presumed {
		return len(s.missed)+1 >= len(s.reached)
	}
	return s.asNoted || len(s.missed) > max(vault.CellFailures, len(s.reached))
}

// reachability is what a Cluster knows of which nodes take its connections.
type reachability struct {
	network   *TimedNetwork // if nil, it knows nothing
	notesRead sync.Once
	hasNote   atomic.Bool

	// These are guarded by the mutex of the network's dials.
	sites     [vault.Sites]*siteReach
	ofMap     *site.Map
	ofChanges uint64
	scouts    [vault.Sites]scout
	noted     [vault.Sites]map[vault.NodeID]bool // nil until it is read
}

type scout struct {
	out   bool
	pause time.Duration
	due   time.Time
}

// mayBeNarrow is all the work that a client does for this while its dials succeed.
func (r *reachability) mayBeNarrow() bool {
	return r.network != nil && (r.network.dials.misses.Load() > 0 || r.hasNote.Load())
}

// readNotes comes before a second choice, and before a job spreads over several nodes: its first may have answered by chance.
func (c *Cluster) readNotes() {
	if c.reach.network == nil {
		return
	}
	c.reach.notesRead.Do(func() {
		for s := range vault.Site(vault.Sites) {
			c.notedAt(s)
		}
	})
}

// narrow returns nil unless the site is narrow.
func (c *Cluster) narrow(s vault.Site) *siteReach {
	r := &c.reach
	if !r.mayBeNarrow() {
		return nil
	}
	d, m := &r.network.dials, c.Map()
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.ofMap != m || r.ofChanges != d.changes {
		r.sites, r.ofMap, r.ofChanges = r.sumUp(m, d.reached), m, d.changes
	}
	if !r.sites[s].isNarrow() {
		return nil
	}
	return r.sites[s]
}

func (r *reachability) sumUp(m *site.Map, dialled map[string]bool) (sites [vault.Sites]*siteReach) {
	for s := range sites {
		presumed := len(r.noted[s]) == 0 && len(r.noted[vault.Site(s).Other()]) > 0
		sites[s] = &siteReach{reached: map[vault.NodeID]bool{}, asNoted: true, presumed: presumed}
	}
	for _, node := range m.Nodes {
		at := sites[node.SiteID()]
		switch reached, tried := dialled[node.Address]; {
		case reached:
			at.reached[node.NodeID()] = true
			at.asNoted = at.asNoted && r.noted[node.SiteID()][node.NodeID()]
		case tried:
			at.missed = append(at.missed, node)
		default:
			at.untried = append(at.untried, node)
		}
	}
	return sites
}

// IsNarrow reports whether the client seems able to reach only a few nodes of some site.
func (c *Cluster) IsNarrow() bool { return c.narrow(0) != nil || c.narrow(1) != nil }

// outOfReach reports whether a node is at a narrow site, and has not taken a connection.
func (c *Cluster) outOfReach(id vault.NodeID) bool {
	c.readNotes()
	if !c.reach.mayBeNarrow() {
		return false
	}
	node := c.Map().Node(id)
	if node == nil {
		return false
	}
	at := c.narrow(node.SiteID())
	return at != nil && !at.reached[id]
}

// reachedFirst reorders the nodes of a narrow site, and has it scouted. A node that has failed a call keeps its place.
func (c *Cluster) reachedFirst(s vault.Site, nodes []*site.Node) {
	if at := c.narrow(s); at != nil {
		moveFirst(nodes, func(n *site.Node) bool { return at.reached[n.NodeID()] && !c.health.Has(n.NodeID(), site.Failed) })
		c.scout(s, at)
	}
}

func moveFirst(nodes []*site.Node, wanted func(*site.Node) bool) {
	var first, rest []*site.Node
	for _, node := range nodes {
		if wanted(node) {
			first = append(first, node)
		} else {
			rest = append(rest, node)
		}
	}
	copy(nodes, append(first, rest...))
}

// scout dials one more node of a narrow site in the background, if that is due, and goes on for as long as they answer.
func (c *Cluster) scout(s vault.Site, at *siteReach) {
	network, state := c.reach.network, &c.reach.scouts[s]
	network.dials.mu.Lock()
	defer network.dials.mu.Unlock()
	if state.out || time.Now().Before(state.due) {
		return
	}
	state.out = true
	go func() {
		for at != nil && !c.closed.Load() {
			choice := at.untried
			if len(choice) == 0 {
				choice = at.missed
			}
			if network.try(context.Background(), choice[rand.N(len(choice))].Address) != nil {
				break
			}
			at = c.narrow(s)
		}
		if at == nil && len(c.notedAt(s)) > 0 {
			c.keepNoted(s, map[vault.NodeID]bool{})
		}
		network.dials.mu.Lock()
		defer network.dials.mu.Unlock()
		if state.pause = min(max(2*state.pause, firstScoutPause), longestScoutPause); at == nil {
			state.pause = 0
		}
		state.out, state.due = false, time.Now().Add(state.pause)
	}()
}

// try makes a connection that carries nothing.
func (n *TimedNetwork) try(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, wire.ProxyPatience)
	defer cancel()
	conn, err := n.Dial(ctx, address)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

// notedAt returns the nodes that the cache says were reached when the site was last narrow.
func (c *Cluster) notedAt(s vault.Site) map[vault.NodeID]bool {
	d := &c.reach.network.dials
	d.mu.Lock()
	noted := c.reach.noted[s]
	d.mu.Unlock()
	if noted != nil {
		return noted
	}
	noted = map[vault.NodeID]bool{}
	for note := c.getNote(c.reachedKey(s)); len(note) >= 4; note = note[4:] {
		noted[vault.NodeID(binary.BigEndian.Uint32(note))] = true
	}
	c.setNoted(s, noted)
	return noted
}

func (c *Cluster) setNoted(s vault.Site, noted map[vault.NodeID]bool) {
	d := &c.reach.network.dials
	d.mu.Lock()
	defer d.mu.Unlock()
	c.reach.noted[s], c.reach.ofMap = noted, nil
	c.reach.hasNote.Store(len(c.reach.noted[0])+len(c.reach.noted[1]) > 0)
}

func (c *Cluster) reachedKey(s vault.Site) [32]byte {
	return c.cacheKey(reachedPurpose, c.first.Sites[s].Name)
}

// noteReached follows a race that a site has won. If that is narrow, the cache's note gains the nodes that were reached, and loses those missed.
func (c *Cluster) noteReached(s vault.Site) {
	at := c.narrow(s)
	if at == nil || at.asNoted {
		return
	}
	noted := maps.Clone(c.notedAt(s))
	for _, node := range at.missed {
		delete(noted, node.NodeID())
	}
	maps.Copy(noted, at.reached)
	c.keepNoted(s, noted)
}

func (c *Cluster) keepNoted(s vault.Site, noted map[vault.NodeID]bool) {
	var note []byte
	for _, id := range slices.Sorted(maps.Keys(noted))[:min(len(noted), maxNoted)] {
		note = binary.BigEndian.AppendUint32(note, uint32(id))
	}
	c.setNoted(s, noted)
	c.putNote(c.reachedKey(s), note)
}

// notedFirst returns a race's line with the noted nodes first among those of their site that are still to be dialled.
func (c *Cluster) notedFirst(line []*site.Node, dialled int) []*site.Node {
	if c.reach.network == nil {
		return line
	}
	line = slices.Clone(line)
	c.readNotes()
	for s := range vault.Site(vault.Sites) {
		noted := c.notedAt(s)
		rest := slices.DeleteFunc(slices.Clone(line[dialled:]), func(n *site.Node) bool { return n.SiteID() != s })
		moveFirst(rest, func(n *site.Node) bool { return noted[n.NodeID()] })
		for i := dialled; i < len(line); i++ {
			if line[i].SiteID() == s {
				line[i], rest = rest[0], rest[1:]
			}
		}
	}
	return line
}

// isOffline reports whether no node of a cell, at either site, takes or refuses a connection.
// Then the trouble is most likely this machine's own network, as after a sleep or on the way to another.
func (c *Cluster) isOffline(ctx context.Context, cell vault.CellID) bool {
	if c.reach.network == nil {
		return false
	}
	ctx, online := context.WithCancel(ctx)
	defer online()
	var tries sync.WaitGroup
	for _, node := range slices.Concat(c.Map().Members(0, cell), c.Map().Members(1, cell)) {
		tries.Go(func() {
			if err := c.reach.network.try(ctx, node.Address); err == nil || errors.Is(err, syscall.ECONNREFUSED) {
				online()
			}
		})
	}
	tries.Wait()
	return ctx.Err() == nil
}
