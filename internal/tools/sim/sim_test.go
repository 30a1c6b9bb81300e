package sim

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seeds = flag.Uint64("seeds", 24, "how many seeds to run of each kind")
	first = flag.Uint64("first", 0, "the first of them")
	trace = flag.Bool("trace-steps", false, "print every command and fault; use it with -seeds 1")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // a run keeps little and allocates much
	m.Run()
}

// What a few seeds must have had, and what a few hundred must have had besides.
var (
	ofUploads = []string{
		"commits", "checkpoints", "rescues", "timeouts", "restores", "keys rewritten", "chunks inherited", "chunks reclaimed",
		"changes done: ERASE", "changes done: LOCK", "changes done: RELEASE", "changes refused", "drivers crashed",
	}
	ofGroups = []string{
		"saves", "saves: answered at a later try", "saves: repeated at another node", "saves: withdrawn", "saves: turned away after a review",
		"groups: two copies of a save in one", "groups: bad members beside saved ones", "groups: epoch guessed low", "groups: orphans ended",
		"groups: parent removed before the opening", "groups: stale index entries replaced", "groups: link cut at the join", "faults: old disks",
	}
	seldom = []string{
		"saves: withdrawn too late", "groups: commit unanswered", "groups: ended before their commit", "groups: link cut at the decision",
		"groups: own pack claimed", "groups: parent removed before the commit", "groups: members adopted before their decision",
		"groups: races lost within a site", "groups: races lost to the other site",
		"old disks: ended groups open again", "old disks: open groups forgotten", "old disks: members forgotten", "old disks: keys fetched",
	}
)

func TestPromisesHold(t *testing.T) { runSeeds(t, Config{}, ofUploads, ofGroups) }

func TestHarshRunsKeepThePromises(t *testing.T) {
	runSeeds(t, Config{Harsh: true}, ofUploads, ofGroups)
}

func TestNightsKeepThePromises(t *testing.T) { runSeeds(t, Config{Night: true}, ofGroups) }

func runSeeds(t *testing.T, kind Config, wanted ...[]string) {
	var (
		runs   errgroup.Group
		mu     sync.Mutex
		totals = map[string]int{}
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*seeds; seed++ {
		runs.Go(func() error {
			config := kind
			config.Seed = seed
			if *trace {
				config.Trace = os.Stdout
			}
			result := Run(config)
			if result.Violation != nil {
				t.Errorf("seed %d: %v", seed, result.Violation)
			}
			mu.Lock()
			defer mu.Unlock()
			for what, count := range result.Counts {
				totals[what] += count
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[what], what)
	}
	if *seeds >= 200 {
		wanted = append(wanted, seldom)
		for _, step := range []string{"open", "join", "wrap", "claim", "store", "publish", "commit", "decide"} {
			wanted = append(wanted, []string{"groups: node dies before " + step, "groups: node dies after " + step})
		}
	}
	if *seeds > 1 {
		for _, what := range slices.Concat(wanted...) {
			assert.Positive(t, totals[what], "the runs had no %s", what)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(2) {
		require.Equal(t, Run(Config{Seed: seed}), Run(Config{Seed: seed}))
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	const most = 200
	for name, planted := range map[string]struct {
		Config
		breaks Promise
	}{
		"EarlyAck":         {Config{Bug: EarlyAck}, SavedTwice},
		"WallClockTicks":   {Config{Bug: WallClockTicks}, LocksHold},
		"ForgottenLeases":  {Config{Bug: ForgottenLeases}, ErasedIsGone},
		"NoRescue":         {Config{Bug: NoRescue}, CleanupIsSafe},
		"HomeDecidesAlone": {Config{Bug: HomeDecidesAlone}, ListingsAgree},

		"GuessTrusted":        {Config{Bug: GuessTrusted, Night: true, Harsh: true}, CleanupIsSafe},
		"PackTrusted":         {Config{Bug: PackTrusted, Night: true}, CleanupIsSafe},
		"ParentAssumed":       {Config{Bug: ParentAssumed, Night: true}, CleanupIsSafe},
		"TwinsPinAssumed":     {Config{Bug: TwinsPinAssumed, Night: true}, CleanupIsSafe},
		"ShardsBeforeOpening": {Config{Bug: ShardsBeforeOpening, Night: true}, SavedTwice},
		"TwinLetsGo":          {Config{Bug: TwinLetsGo, Night: true}, ListingsAgree},
		"WithdrawalUnlogged":  {Config{Bug: WithdrawalUnlogged, Night: true}, SavedTwice},
		"CutOffIgnored":       {Config{Bug: CutOffIgnored, Night: true}, ErasedIsGone},
		"CutOffForgotten":     {Config{Bug: CutOffForgotten, Night: true}, ErasedIsGone},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for config := planted.Config; config.Seed < most; config.Seed++ {
				if v := Run(config).Violation; v != nil && v.Promise == planted.breaks {
					t.Logf("seed %d: %v", config.Seed, v)
					return
				}
			}
			t.Errorf("%d seeds missed it", most)
		})
	}
}
