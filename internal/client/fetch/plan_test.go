package fetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const earlyBytes = 80 << 20

// agedSteps is a file whose every step takes one chunk from each night's pack.
func agedSteps(plan *Plan, steps, nights int, size uint32) (all []*Step) {
	for step := range steps {
		var wants []Want
		for night := range nights {
			wants = append(wants, Want{vault.Ref{Pack: vault.PackID{byte(night)}, Slot: uint16(step)}, size})
		}
		all = append(all, plan.Add(wants))
	}
	return all
}

func TestEachPackIsFetchedByOneStep(t *testing.T) {
	plan := new(Reader).NewPlan(earlyBytes)
	steps := agedSteps(plan, 16, 30, 64<<10)
	for _, s := range steps {
		plan.Fix(s)
	}
	require.Len(t, steps[0].wants, 16*30)
	for _, s := range steps[1:] {
		require.Empty(t, s.wants)
		require.Equal(t, steps[:1], s.givers)
	}
	require.Empty(t, plan.uses)
}

func TestChunksThatComeEarlyStayWithinTheirBound(t *testing.T) {
	plan, fetched := new(Reader).NewPlan(earlyBytes), map[vault.Ref]int{}
	for _, s := range agedSteps(plan, 100, 30, 256<<10) {
		plan.Fix(s)
		require.LessOrEqual(t, plan.early, int64(earlyBytes))
		for _, want := range s.wants {
			fetched[want.Ref]++
			require.Equal(t, 1, fetched[want.Ref])
		}
	}
	require.Len(t, fetched, 100*30)
	require.Zero(t, plan.early)
}

func TestAStepReadsItsOwnLargeShareOfAPack(t *testing.T) {
	plan := new(Reader).NewPlan(earlyBytes)
	steps := agedSteps(plan, 4, 2, ownReadBytes)
	crumb := plan.Add([]Want{{vault.Ref{Slot: 4}, 64 << 10}})
	for _, s := range append(steps, crumb) {
		plan.Fix(s)
	}
	for _, s := range steps[1:] {
		require.Len(t, s.wants, 2)
		require.Empty(t, s.givers)
	}
	require.Equal(t, steps[:1], crumb.givers)
	require.Empty(t, plan.uses)
}

func TestACellWithEnoughChunksGetsACallOfItsOwn(t *testing.T) {
	var wants []Want
	for cell, count := range []int{1, 2, 8, 1} {
		for slot := range count {
			wants = append(wants, Want{vault.Ref{Pack: vault.NewPackID(vault.CellID(cell), 1, 1), Slot: uint16(slot)}, 64 << 10})
		}
	}
	var counts []int
	for len(wants) > 0 {
		call := firstCall(wants)
		counts, wants = append(counts, call.count), wants[call.count:]
	}
	require.Equal(t, []int{3, 8, 1}, counts)
}
