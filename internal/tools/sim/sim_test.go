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
	seeds = flag.Uint64("seeds", 24, "how many seeds to run, plain and harsh")
	first = flag.Uint64("first", 0, "the first of them")
	trace = flag.Bool("trace-steps", false, "print every command and fault; use it with -seeds 1")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // a run keeps little and allocates much
	m.Run()
}

func TestPromisesHold(t *testing.T) { runSeeds(t, false) }

func TestHarshRunsKeepThePromises(t *testing.T) { runSeeds(t, true) }

func runSeeds(t *testing.T, harsh bool) {
	var (
		runs   errgroup.Group
		mu     sync.Mutex
		totals = map[string]int{}
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*seeds; seed++ {
		runs.Go(func() error {
			config := Config{Seed: seed, Harsh: harsh}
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
	if *seeds > 1 {
		for _, what := range []string{
			"commits", "checkpoints", "rescues", "timeouts", "restores", "keys rewritten", "chunks inherited", "chunks reclaimed",
			"changes done: ERASE", "changes done: LOCK", "changes done: RELEASE", "changes refused", "drivers crashed",
		} {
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
	for bug, promise := range map[Bug]Promise{
		EarlyAck: SavedTwice, WallClockTicks: LocksHold, ForgottenLeases: ErasedIsGone, NoRescue: CleanupIsSafe, HomeDecidesAlone: ListingsAgree,
	} {
		t.Run(string(promise), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(most) {
				if v := Run(Config{Seed: seed, Bug: bug}).Violation; v != nil && v.Promise == promise {
					t.Logf("seed %d: %v", seed, v)
					return
				}
			}
			t.Errorf("%d seeds missed it", most)
		})
	}
}
