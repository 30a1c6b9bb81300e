package doubt

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An image of a whole machine has a stamp that matches its state folder, so nothing on it shows that it is old. Only
// other nodes can. Each node therefore keeps a rising count in its data folder, and the nodes of a cell tell each other
// the highest counts that they have heard. A node that hears a higher count of its own than it has stored has gone
// back. The same messages say who is in doubt, so that new shards go elsewhere.
//
// The twin hears that too, but its word raises no doubt. A site that goes back as a whole has disks that match, and
// must be free to destroy what a rotation has replaced.

const (
	// sightEvery is how often a node's count rises while it runs. An image that is older than that is found out.
	sightEvery = 5 * time.Minute
	// roundPause lets news gather between two rounds of calls.
	roundPause   = 200 * time.Millisecond
	roundTimeout = 2 * time.Second
	// levelPause is how often a node looks whether the format level allows the calls.
	levelPause = 10 * time.Second
)

var sightCall = wire.NewMethod[Sightings, Sightings]("disk.sightings", vault.RoleNode, wire.AnyStage)

// Witness is a node's part in that exchange.
type Witness struct {
	disk  *Disk
	peers site.Peers
	dir   string

	mu     pace.Lock
	latest map[uint32]uint64
}

// NewWitness answers other nodes from now on. The disk counts as unproved until Run has heard them.
// dir is the data folder.
func NewWitness(disk *Disk, peers site.Peers, server *wire.Server, dir string) *Witness {
	w := &Witness{disk: disk, peers: peers, dir: dir, latest: readSightings(disk.config.FS, dir)}
	disk.unheard.Store(true)
	w.publish()
	sightCall.Handle(server, func(_ context.Context, from *vault.Identity, told *Sightings) (*Sightings, error) {
		w.hear(told, from.Site)
		return w.known(), nil
	})
	return w
}

// Run exchanges sightings until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	for w.peers.Map().Level() < vault.ProofLevel {
		w.disk.unheard.Store(false)
		if !pace.Sleep(ctx, levelPause) {
			return
		}
	}
	// The count must not rise before others have been asked, or a few restarts would hide that it had gone back.
	for w.exchange(ctx) <= vault.CellFailures {
		if !pace.Sleep(ctx, roundPause) {
			return
		}
	}
	w.disk.unheard.Store(false)
	var due time.Time
	for live := true; live; live = pace.Sleep(ctx, roundPause) && w.disk.news.WaitFor(ctx, time.Until(due)) {
		isDue := !time.Now().Before(due)
		if isDue {
			due = time.Now().Add(sightEvery)
		}
		w.countOn(isDue)
		w.exchange(ctx)
	}
}

// exchange calls each live cellmate and one node of the twin. It returns how many cellmates have answered.
func (w *Witness) exchange(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	here := w.peers.Self().SiteID()
	tell := func(to wire.Caller, at vault.Site) bool {
		reply, err := sightCall.Call(ctx, to, w.known())
		if err == nil {
			w.hear(reply, at)
		}
		return err == nil
	}
	var all sync.WaitGroup
	var answered atomic.Int32
	all.Go(func() { tell(site.Twin(w.peers), here.Other()) })
	for _, node := range w.peers.Members() {
		if node.Id == w.peers.Self().Id || !w.peers.Alive(node.NodeID()) {
			continue
		}
		all.Go(func() {
			if tell(w.peers.Node(node.NodeID()), here) {
				answered.Add(1)
			}
		})
	}
	all.Wait()
	return int(answered.Load())
}

func (w *Witness) known() *Sightings {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &Sightings{Latest: maps.Clone(w.latest)}
}

// countOn raises this node's count if that is due, or if its doubt has begun or ended.
// Nobody is told a count that is not on the disk.
func (w *Witness) countOn(isDue bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	self, inDoubt := w.peers.Self().Id, w.disk.InDoubt()
	last := sighting(w.latest[self])
	if !isDue && last.inDoubt() == inDoubt {
		return
	}
	w.latest[self] = uint64(last.next(inDoubt))
	if w.save() != nil {
		w.latest[self] = uint64(last)
	}
	w.publish()
}

// hear takes up the later sightings, and has news of doubt passed on.
func (w *Witness) hear(told *Sightings, from vault.Site) {
	w.mu.Lock()
	defer w.mu.Unlock()
	self, changed := w.peers.Self().Id, false
	for node, heard := range told.Latest {
		had := w.latest[node]
		if heard <= had || !w.isOfCell(node) {
			continue
		}
		switch here := w.peers.Self().SiteID(); {
		case from == here && node == self:
			w.disk.NoteLack()
		case from == here || w.peers.Map().Node(vault.NodeID(node)).GetSite() != uint32(here):
		case node != self || w.disk.unheard.Load():
			continue // a node goes on from the twin's count of it only once its cellmates have been heard
		}
		if node == self || sighting(heard).inDoubt() != sighting(had).inDoubt() {
			w.disk.news.Ring()
		}
		w.latest[node], changed = heard, true
	}
	if changed {
		_ = w.save() // the stamp reports a disk that takes no writes, and other nodes remember too
		w.publish()
	}
}

func (w *Witness) isOfCell(node uint32) bool {
	listed := w.peers.Map().Node(vault.NodeID(node))
	return listed != nil && listed.Cell == w.peers.Self().Cell
}

func (w *Witness) save() error {
	maps.DeleteFunc(w.latest, func(node uint32, _ uint64) bool { return !w.isOfCell(node) })
	return writeSightings(w.disk.config.FS, w.dir, w.peers.Self().Id, w.latest)
}

func (w *Witness) publish() {
	isSure := func(node uint32) bool { return !sighting(w.latest[node]).inDoubt() }
	w.peers.Health().SetInDoubt(slices.DeleteFunc(slices.Sorted(maps.Keys(w.latest)), isSure))
}
