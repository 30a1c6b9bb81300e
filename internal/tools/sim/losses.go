package sim

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// losses knows when each site lost more disks than a cell outlasts. Only that can cost it what it took alone.
type losses struct {
	mu sync.Mutex
	// unrepaired sums, over a site's faults since status was last healthy, the most disks that any of its cells lost.
	unrepaired [vault.Sites]int
	heavy      [vault.Sites][]loss
	// healthy is the start of the last wait for health that succeeded.
	healthy time.Time
}

// loss can cost a site what it took between two moments.
type loss struct{ since, at time.Time }

// taking is a request that one site took alone.
type taking struct {
	site         vault.Site
	began, ended time.Time
}

func (l *losses) lose(machines []*machine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts, most, at := map[*cell]int{}, 0, machines[0].cell.site
	for _, m := range machines {
		counts[m.cell]++
		most = max(most, counts[m.cell])
	}
	l.unrepaired[at] += most
	if l.unrepaired[at] > vault.CellFailures {
		l.heavy[at] = append(l.heavy[at], loss{l.healthy, time.Now()})
	}
}

func (l *losses) healed(asked time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.healthy, l.unrepaired = asked, [vault.Sites]int{}
}

// mayCost reports whether a loss up to some moment excuses the site for what it took.
func (l *losses) mayCost(t *taking, by time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return t != nil && slices.ContainsFunc(l.heavy[t.site], func(lost loss) bool {
		return !t.ended.Before(lost.since) && t.began.Before(lost.at) && !lost.at.After(by)
	})
}

// Explains implements history.Simulation.
func (w *world) Explains(site string, damage client.Damage) bool {
	atHome := site == w.admin.Map.Sites[damage.ID.Home()].Name
	return atHome && strings.HasPrefix(damage.Source, parkerPrefix) && w.lostWhileParked(damage.ID)
}

// lostWhileParked reports whether a backup's site had such a loss before the backup was seen as committed.
func (w *world) lostWhileParked(id vault.BackupID) bool {
	parking, until := &taking{site: id.Home(), ended: time.Now()}, time.Now() // if its client had no answer
	w.mu.Lock()
	if at := slices.IndexFunc(w.parked, func(b parkedBackup) bool { return b.id == id }); at >= 0 {
		parking = w.parked[at].parking
	}
	w.mu.Unlock()
	w.looking.Lock()
	defer w.looking.Unlock()
	if s := w.seen[id]; s != nil && !s.committed.IsZero() {
		until = s.committed
	}
	return w.losses.mayCost(parking, until)
}
