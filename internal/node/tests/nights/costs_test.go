package nights_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// What a meter counts, beside the calls of each method.
const (
	calls, entries, syncs, uploads = "calls", "log entries", "syncs", "uploads"

	shardReads, keyReads, groups = "shard.get", "keys.fetch", "gateway.joinGroup"
)

// meter counts what the nodes do.
type meter struct {
	mu     sync.Mutex
	counts map[string]int
}

func newMeter(s *nodetest.Steered) *meter {
	m := &meter{counts: map[string]int{}}
	s.Steer(func(call *nodetest.HeldCall) error {
		m.add(calls, call.Method)
		return call.Send()
	})
	s.BeforeProposals(func(p *nodetest.Proposal) {
		m.add(entries)
		if command := new(catalog.Command); p.Machine == rsm.Catalog && command.UnmarshalVT(p.Command[1:]) == nil && beginsUpload(command) {
			m.add(uploads)
		}
	})
	return m
}

func beginsUpload(c *catalog.Command) bool {
	return c.GetBegin() != nil || slices.ContainsFunc(c.GetBatch().GetCommands(), beginsUpload)
}

// countSyncs restarts the nodes on disks that count them.
func (m *meter) countSyncs(s *nodetest.Steered) {
	s.CutPower(s.Machines, 100, rand.New(rand.NewPCG(1, 1)))
	s.Mount = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				m.add(syncs)
			}
			return nil
		}))
	}
	s.Boot(s.Machines)
	s.Healthy()
}

func (m *meter) add(names ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range names {
		m.counts[name]++
	}
}

// during returns the counts of some work, with all else that the nodes do meanwhile.
func (m *meter) during(work func()) map[string]int {
	m.mu.Lock()
	clear(m.counts)
	m.mu.Unlock()
	work()
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.counts)
}

// oneHostASite gives each site one entry node.
func oneHostASite(m *site.Map) {
	for _, n := range m.Nodes {
		n.Address = fmt.Sprint(nodetest.SiteNames[n.Site], ":", n.Id)
	}
}

// The nodes' CPU follows these counts, and they do not drift with the machine. If a change raises one, journal/save-any-tree.md
// says what that costs. Syncs and calls take simulated time here, as otherwise nobody would arrive while a group is on its way.
func TestAnOrdinaryNightKeepsToItsCounts(t *testing.T) {
	nodetest.WithSteeredMap(t, 1, oneHostASite, func(t *testing.T, s *nodetest.Steered) {
		const crowd = 96
		counter := newMeter(s)
		counter.countSyncs(s)
		var machines []*machine
		var clients []*client.Client
		for number := range uint64(crowd) {
			machines = append(machines, newMachine(s, number))
			clients = append(clients, machines[number].connect())
		}
		night := func(count int) {
			var all sync.WaitGroup
			for i, m := range machines[:count] {
				m.edit(m.some(30)) // enough for the comparison to go by keys
				all.Go(func() {
					time.Sleep(time.Duration(i) * 3 * time.Millisecond)
					m.backUp(clients[i])
				})
			}
			all.Wait()
		}
		night(crowd)
		s.Ail(&nodetest.Ailment{Sync: 2 * time.Millisecond, Delay: time.Millisecond})
		for _, c := range []struct {
			backups int
			most    map[string]int // for each backup
		}{
			{crowd, map[string]int{calls: 25, entries: 1, syncs: 8, keyReads: 4}},
			{1, map[string]int{calls: 380, entries: 12, syncs: 140, keyReads: 4}},
		} {
			time.Sleep(10 * time.Second)
			counts := counter.during(func() { night(c.backups) })
			t.Logf("%d at once: %v", c.backups, counts)
			for name, most := range c.most {
				assert.Positive(t, counts[name], name)
				assert.LessOrEqual(t, counts[name], most*c.backups, "%s of %d backups", name, c.backups)
			}
			assert.Zero(t, counts[shardReads]+counts[uploads])
		}

		machines[0].cache = new(nodetest.MapCache)
		cold := counter.during(func() { machines[0].night() })
		assert.Positive(t, cold[shardReads]*cold[uploads], "the meter sees both")
	})
}

// Real machines begin together, and end one by one, as their trees differ.
func TestARushWithStragglersSharesItsSteps(t *testing.T) {
	nodetest.WithSteeredMap(t, 1, oneHostASite, func(t *testing.T, s *nodetest.Steered) {
		const crowd, stragglers = 32, 6
		counter := newMeter(s)
		var machines []*machine
		var clients []*client.Client
		for number := range uint64(crowd) {
			machines = append(machines, newMachine(s, number))
			clients = append(clients, machines[number].connect())
		}
		night := func() {
			var all sync.WaitGroup
			for i, m := range machines {
				m.edit(m.some(30))
				all.Go(func() {
					time.Sleep(time.Duration(i) * time.Millisecond)
					m.backUp(clients[i])
				})
			}
			all.Wait()
		}
		night()
		for i, m := range machines {
			m.listing = 100 * time.Millisecond
			if late := i - (crowd - stragglers); late >= 0 {
				m.listing += time.Duration(1+late) * 80 * time.Millisecond
			}
		}
		time.Sleep(10 * time.Second)
		counts := counter.during(night)
		t.Log(counts)
		assert.Positive(t, counts[groups])
		assert.LessOrEqual(t, counts[groups], 3, "each straggler could make its own")
		assert.LessOrEqual(t, counts[keyReads], 2*crowd, "a Hello that shares none makes three or four")
		assert.Zero(t, counts[uploads])
	})
}

func TestErasuresThatOverlapShareTheirSteps(t *testing.T) {
	nodetest.WithSteeredMap(t, 1, oneHostASite, func(t *testing.T, s *nodetest.Steered) {
		const crowd, gap = 48, 10 * time.Millisecond
		from, counter := s.Client("east"), newMeter(s)
		var made []client.BackupID
		for number := range uint64(crowd) {
			m := newMachine(s, number)
			clear(m.files)
			m.add(number)
			made = append(made, m.backUp(from).ID)
		}
		s.Ail(&nodetest.Ailment{Sync: 2 * time.Millisecond, Delay: time.Millisecond})
		time.Sleep(10 * time.Second)
		counts := counter.during(func() {
			var all sync.WaitGroup
			for _, id := range made {
				time.Sleep(gap)
				all.Go(func() {
					_, err := from.Erase(t.Context(), id)
					assert.NoError(t, err)
				})
			}
			all.Wait()
		})
		t.Log(counts)
		assert.Positive(t, counts["twin.shred"])
		for name, most := range map[string]int{calls: 65 * crowd, "twin.shred": crowd / 3, "keys.destroy": 16 * crowd / 3} {
			assert.LessOrEqual(t, counts[name], most, name)
		}
	})
}
