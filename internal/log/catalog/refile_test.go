package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// commitWhole makes a backup as releases up to 0.7.0 did.
func (n *nights) commitWhole(lock time.Duration) {
	asked, parts := &Upload{Source: "s0"}, n.nextRefs()
	if lock > 0 {
		asked.Lock = span(lock)
	}
	u := n.begin(east, asked)
	commands := n.commitCommands(u, 1, nil)
	commands[0].GetCommit().Refs = Inline(parts)
	n.do(east, commands...)
	n.carry(u.ID())
	n.whole[u.ID()], n.ids = parts, append(n.ids, u.ID())
}

// refileAll empties a site's queue. meanwhile runs between the making of each step and its logging.
func (n *nights) refileAll(s vault.Site, meanwhile func()) (logged []*Command) {
	for command := ToQueueSources(n.at(s)); command != nil; command = ToQueueSources(n.at(s)) {
		n.do(s, command)
	}
	for w := NextRefiler(n.at(s), "", false); w != nil; w = NextRefiler(n.at(s), "", false) {
		for done := false; !done; {
			var commands []*Command
			commands, done = w.Step(n.at(s))
			meanwhile()
			n.do(s, commands...)
			logged = append(logged, commands...)
		}
	}
	return logged
}

// keptMarks is a generation's marks as cleanup keeps them from one cycle to the next.
type keptMarks struct {
	lastLoss, through uint64
	refs              refset.Set
}

func (n *nights) requireKeptMarksRight(s vault.Site, kept map[uint32]*keptMarks) {
	for _, g := range Generations(n.at(s)) {
		if kept[g.ID] == nil || kept[g.ID].lastLoss != g.LastLoss {
			kept[g.ID] = &keptMarks{lastLoss: g.LastLoss, refs: refset.Set{}}
		}
		marks, want := kept[g.ID], refset.Set{}
		for index, refs := range Roots(n.at(s), g.ID, marks.through) {
			marks.through = index
			require.NoError(n, marks.refs.MergeEncoded(refs))
		}
		for _, refs := range Roots(n.at(s), g.ID, 0) {
			require.NoError(n, want.MergeEncoded(refs))
		}
		require.Equal(n, want.Encode(), marks.refs.Encode())
	}
}

func TestEarlierReleasesRefsetsBecomeChainsInTheGenerationsOfTheirDates(t *testing.T) {
	for _, lock := range []time.Duration{0, year} {
		n := newNights(t, 1)
		for range 2 * (maxLinks + 1) {
			n.commitWhole(lock)
		}
		index := GetBackup(n.at(east), n.ids[1]).RootIndex
		require.Zero(t, n.check(east))
		n.refileAll(east, func() {})
		require.Equal(t, 2*maxLinks, n.check(east))
		require.Equal(t, index, GetBackup(n.at(east), n.ids[1]).RootIndex)
		generations := Generations(n.at(east))
		require.Len(t, generations, 1)
		require.NotEqualValues(t, young, generations[0].ID)
		require.Equal(t, lock > 0, generations[0].LastLoss == 0, "a refset that stays in its generation leaves the marks valid")
	}
}

func TestRefsetsThatASiteCopiesFromItsTwinAreRefiled(t *testing.T) {
	n := newNights(t, 1)
	n.refileAll(west, func() {})
	empty := n.state[west].Clone()
	for range 5 {
		n.commit(true, 0, func() {})
	}
	n.state[west] = *empty
	n.catchUp(west)
	require.Zero(t, n.check(west))
	n.refileAll(west, func() {})
	require.Equal(t, 4, n.check(west))
}

func TestR9_RefilingLosesNoRefWhateverComesBetweenItsSteps(t *testing.T) {
	links := 0
	for seed := range uint64(10) {
		n, kept := newNights(t, seed), map[uint32]*keptMarks{}
		check := func() {
			links += n.check(east)
			n.requireKeptMarksRight(east, kept)
		}
		for range 20 {
			n.commitWhole(time.Duration(n.rng.IntN(12)/10) * year)
			n.date += n.rng.Int64N((10 * 24 * time.Hour).Milliseconds())
		}
		stir := func() {
			check()
			switch n.rng.IntN(8) {
			case 0:
				n.eraseAt(n.rng.IntN(len(n.ids)))
			case 1:
				n.lockAny()
			case 2, 3:
				n.commit(true, 0, func() {})
			}
			check()
		}
		logged := n.refileAll(east, stir)
		for _, late := range n.rng.Perm(len(logged)) {
			n.do(east, logged[late])
			stir()
		}
	}
	require.Greater(t, links, 1000)
}

func TestRefilingMakesNoCircle(t *testing.T) {
	n := newNights(t, 1)
	n.commitWhole(0)
	n.commitWhole(0)
	n.refileAll(east, func() {})
	first := n.ids[0]
	for _, base := range n.ids {
		difference := baseOf(n.at(east), base).Differ(n.whole[first]).Difference
		n.do(east, &Command{Id: first[:], Op: &Command_Refile{Refile: &Refile{Difference: difference}}})
		require.Equal(t, 1, n.check(east))
	}
}
