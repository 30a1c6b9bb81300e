//go:build linux

package lastcopy_test

import (
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const (
	day = 24 * time.Hour
	// noticed is how long the nodes take to hear of each other's clocks.
	noticed = 3 * time.Second
)

var (
	// founded is when simulated time begins.
	founded = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	// longAgo is past the 30 days for which a shrinkage keeps a backup. All later dates stay within those.
	longAgo = founded.AddDate(0, 0, -60)
)

// link is where backups go.
type link int

const (
	whole   link = iota
	cut          // each is parked at one site
	mending      // they are saved at west, while parked ones have yet to be committed
	toSpare      // they go to another cluster, whose archive is imported later
)

// world is a cluster, and what happens to all of its sources at once.
//
// A simulated day would take half an hour, so days pass by setting all clocks forward.
type world struct {
	nodetest.TwoSites
	admin   *client.Client
	clients map[string]*client.Client // by site, and "spare"
	sources []*source

	ahead  time.Duration // of the simulated time
	link   link
	inLull bool
}

func (w *world) now() time.Time { return time.Now().Add(w.ahead) }

func (w *world) siteFor(random *rand.Rand) string {
	switch drawn := pick(random, nodetest.SiteNames); w.link {
	case toSpare:
		return "spare"
	case mending:
		return "west"
	default:
		return drawn
	}
}

// each has all sources that have met no fault do something, side by side.
func (w *world) each(do func(*source)) {
	var all sync.WaitGroup
	for _, s := range w.sources {
		if s.fault == "" {
			all.Go(func() { do(s) })
		}
	}
	all.Wait()
}

func (w *world) announce(format string, args ...any) {
	w.each(func(s *source) { s.note("== "+format, args...) })
}

func (w *world) setClocks(machines []*nodetest.Machine, wrongBy time.Duration) {
	w.Skew(machines, w.ahead+wrongBy)
	time.Sleep(noticed)
}

func (w *world) nextDay() {
	w.ahead += day
	w.setClocks(w.Machines, 0)
	w.announce("%s", w.now().UTC().Format(time.DateTime))
}

// applyPolicies lets the policy act, once any pause in expiry is over.
func (w *world) applyPolicies() {
	time.Sleep(noticed)
	w.CollectGarbage()
	w.each((*source).audit)
}

func (w *world) ordinaryDay(*rand.Rand) { w.each((*source).passTime) }

func (w *world) dayOfWrongClocks(random *rand.Rand) {
	which := pick(random, []string{"east", "west", "both sites"})
	machines := map[string][]*nodetest.Machine{"east": w.Site(0), "west": w.Site(1), "both sites": w.Machines}[which]
	wrongBy := pick(random, []time.Duration{-10 * time.Minute, 10 * time.Minute, 5 * time.Hour})
	w.announce("the clocks of %s are wrong by %v", which, wrongBy)
	w.setClocks(machines, wrongBy)
	w.each((*source).passTime)
	w.applyPolicies()
	w.announce("the clocks are right")
	w.setClocks(machines, 0)
	w.each((*source).passTime)
}

// dayApart parks backups, perhaps under fast clocks, and saves newer ones before those are committed.
func (w *world) dayApart(random *rand.Rand) {
	began := time.Now()
	fast, eastFails := pick(random, []time.Duration{0, 10 * time.Minute, 10 * time.Minute}), random.IntN(3) > 0
	w.announce("the link is cut, and east's clocks are fast by %v", fast)
	w.Cut()
	w.link = cut
	w.setClocks(w.At(nodetest.East), fast)
	w.each((*source).passTime)
	w.setClocks(w.At(nodetest.East), 0)

	w.announce("the clocks are right and the link is back, but nothing parked is committed yet")
	allow := w.JoinWithoutCommits()
	w.link = mending
	w.each((*source).passTime)
	if eastFails {
		w.announce("east is down for a while")
		w.StopSite(nodetest.East)
		time.Sleep(90 * time.Second)
		w.Boot(w.At(nodetest.East))
	}
	allow()
	w.Healthy()
	w.announce("all that was parked is committed")
	w.link = whole
	w.each(func(s *source) { s.arrive(func(b *backup) bool { return !b.foreign }) })
	time.Sleep(time.Since(began)) // nothing expires for as long as the sites were apart
}

// arrive takes some pending backups as listed.
func (s *source) arrive(has func(*backup) bool) {
	for _, b := range s.backups {
		if b.fate == pending && has(b) {
			b.fate = listed
			s.mishaps++
		}
	}
	s.audit()
}

// dayElsewhere has the sources back up to a spare cluster, and returns what imports those backups.
func (w *world) dayElsewhere(backUp func(*source)) (importThem func()) {
	spare := &nodetest.Steered{Cluster: nodetest.NewCluster(w.T)}
	defer spare.Close()
	spare.Steer(nil)
	spare.Halt(spare.Machines) // only a steered start lets its clocks be set
	spare.Skew(spare.Machines, w.ahead)
	spare.Boot(spare.Machines)
	spare.Healthy()

	w.announce("backups go to a spare cluster")
	w.link, w.clients["spare"] = toSpare, spare.Client("")
	w.each(backUp)
	w.link = whole

	folder := w.T.TempDir()
	keyFile, archive := filepath.Join(folder, "key"), filepath.Join(folder, "archive")
	recipient, err := client.GenerateArchiveKey(keyFile)
	require.NoError(w.T, err)
	options := client.ArchiveOptions{Sources: []string{"*"}, All: true, Recipient: recipient}
	w.Must(w.clients["spare"].WriteArchive(w.Ctx, "spare", archive, options))
	return func() { w.importArchive(archive, keyFile) }
}

func (w *world) importArchive(archive, keyFile string) {
	key, err := client.ReadArchiveKey(keyFile)
	require.NoError(w.T, err)
	folder, err := client.OpenArchive(archive, key)
	require.NoError(w.T, err)
	defer folder.Close()
	imported, err := w.admin.ImportArchive(w.Ctx, folder, client.ImportOptions{})
	require.NoError(w.T, err)
	newIDs := map[client.BackupID]client.BackupID{}
	for _, added := range imported.Added {
		newIDs[added.From] = added.ID
	}
	w.announce("the spare cluster's archive is imported and retired")
	w.each(func(s *source) {
		s.arrive(func(b *backup) bool {
			b.id = newIDs[b.id]
			return true
		})
	})
	_, _, err = w.admin.RetireArchive(w.Ctx, "spare")
	require.NoError(w.T, err)
}
