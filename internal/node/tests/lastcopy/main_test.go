//go:build linux

// Package lastcopy_test draws histories of sources on whole nodes, and checks that a policy never expires the last good
// copy of anything, and still keeps few backups (R17).
//
// Its model is written from the manual. It knows only what a user does: jobs, files, disks and listings.
package lastcopy_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/needtest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var (
	onlySource = flag.Int("source", -1, "play only the source with this number")
	leaveOut   = flag.String("leave-out", "", "what not to draw: some of allSteps, names, apart, clocks and import")
)

func isLeftOut(kind string) bool { return slices.Contains(strings.Split(*leaveOut, ","), kind) }

func TestMain(m *testing.M) {
	needtest.OwnMounts()
	nodetest.Main(m)
}

const (
	sourcesPerSeed = 40
	eventfulDays   = 8
	quietDays      = 4
)

// dailies are the policies: each source's keeps one of these numbers of days.
var dailies = []int{0, 0, 2, 2, 30}

func TestR17_TheLastGoodCopyStaysAndBackupsStayFew(t *testing.T) {
	if !needtest.MayMount(t) {
		return
	}
	for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.drawSources(seed)
				defer w.report(seed)
				w.play(rand.New(rand.NewPCG(seed, math.MaxUint64)))
			})
		})
	}
}

func setPolicies(m *site.Map) {
	m.Settings.ErasuresPerDay = math.MaxUint16
	m.Policies = &client.Policies{Revision: 1}
	for _, days := range slices.Compact(slices.Clone(dailies)) {
		name := fmt.Sprint("daily", days)
		m.Policies.Policies = append(m.Policies.Policies, &policy.Policy{Name: name, Rules: &client.PolicyRules{
			Sources: []string{name + "-*"}, Zone: "UTC", Within: int64(time.Second),
			Tiers: []*client.PolicyTier{{Keep: uint32(days)}, {}, {}, {}},
		}})
	}
}

func inWorld(t *testing.T, test func(*world)) {
	nodetest.WithSteeredMap(t, 1, setPolicies, func(t *testing.T, cluster *nodetest.Steered) {
		w := &world{TwoSites: nodetest.TwoSites{Steered: cluster, Ctx: t.Context()}, admin: cluster.Client("")}
		w.clients = map[string]*client.Client{"east": cluster.Client("east"), "west": cluster.Client("west")}
		test(w)
	})
}

func (w *world) addSource(random *rand.Rand, number, days int) *source {
	top, err := filepath.EvalSymlinks(w.T.TempDir())
	assert.NoError(w.T, err)
	s := &source{world: w, name: fmt.Sprintf("daily%d-%d", days, number), random: random, host: newHost(top)}
	s.days = days
	w.sources = append(w.sources, s)
	w.T.Cleanup(func() {
		for _, disk := range disks {
			assert.NoError(w.T, s.host.detach(disk))
		}
	})
	return s
}

// drawSources gives each source draws of its own, so that it has the same history when it is played alone.
func (w *world) drawSources(seed uint64) {
	for number := range sourcesPerSeed {
		if *onlySource < 0 || number == *onlySource {
			random := rand.New(rand.NewPCG(seed, uint64(number)))
			w.addSource(random, number, pick(random, dailies)).drawJobs()
		}
	}
}

// play has one day of each special kind among ordinary ones, and then a lull.
func (w *world) play(random *rand.Rand) {
	w.each((*source).moveIn)
	w.applyPolicies()
	w.ahead = day / 2 // so that a wrong clock of some hours stays on its day

	kinds := make([]string, eventfulDays)
	copy(kinds, []string{"clocks", "apart", "import"})
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	var importArchive func()
	for i, kind := range kinds {
		ofDay := rand.New(rand.NewPCG(random.Uint64(), 0))
		w.nextDay()
		switch {
		case kind == "" || isLeftOut(kind):
			w.ordinaryDay(ofDay)
		case kind == "clocks":
			w.dayOfWrongClocks(ofDay)
		case kind == "apart":
			w.dayApart(ofDay)
		case kind == "import":
			importArchive = w.dayElsewhere((*source).passTime)
		}
		if importArchive != nil && (ofDay.IntN(2) == 0 || i == len(kinds)-1) {
			importArchive()
			importArchive = nil
		}
		w.applyPolicies()
	}

	w.inLull = true
	w.announce("a lull begins")
	for range quietDays {
		w.nextDay()
		w.each((*source).passQuietTime)
		w.applyPolicies()
	}
	w.awaitThinning()
}

// awaitThinning gives the policy time to catch up, since it may compare backups in the background.
func (w *world) awaitThinning() {
	keepsTooMany := func(s *source) bool { return s.fault == "" && s.excess(s.mishaps) != "" }
	for began := time.Now(); time.Since(began) < nodetest.Patience && slices.ContainsFunc(w.sources, keepsTooMany); {
		time.Sleep(20 * time.Second)
		w.applyPolicies()
	}
	w.each(func(s *source) {
		if keepsTooMany(s) {
			s.fail("%s", s.excess(s.mishaps))
		}
	})
}

func (w *world) report(seed uint64) {
	fates := map[fate]int{}
	for _, s := range w.sources {
		for _, b := range s.backups {
			fates[b.fate]++
		}
		history := strings.Join(s.history, "\n")
		if s.fault != "" {
			_, number, _ := strings.Cut(s.name, "-")
			w.T.Errorf("-first %d -source %s (--daily %d): %s\n%s", seed, number, s.days, s.fault, history)
		} else if *onlySource >= 0 {
			w.T.Log(history)
		}
	}
	w.T.Logf("%d backups are left, %d expired, and %d were removed", fates[listed], fates[expired], fates[removed])
}
