package cell

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestR8_AHistoryIsGivenUpOnlyIfItCanNeverHaveALeader(t *testing.T) {
	const members = 8
	roster := &Roster{Voters: []uint64{1 << 32, 2 << 32, 3 << 32, 4 << 32, 5 << 32, 6 << 32, 7 << 32}, Learners: []uint64{8 << 32}}
	empty := func(a *Standing) { *a = Standing{RaftId: a.RaftId + 1} }
	// Each case changes the answers of a whole cell. Node 8 asks, and does not vote.
	for name, test := range map[string]struct {
		change func(answers []*Standing) []*Standing
		want   bool
	}{
		"whole":                  {func(all []*Standing) []*Standing { return all }, false},
		"three voters emptied":   {func(all []*Standing) []*Standing { return each(all, all[1:4], empty) }, false},
		"four voters emptied":    {func(all []*Standing) []*Standing { return each(all, all[1:5], empty) }, true},
		"and one node is silent": {func(all []*Standing) []*Standing { return each(all, all[1:5], empty)[:7] }, false},
		"all voters rolled back": {func(all []*Standing) []*Standing {
			return each(all, all[1:], func(a *Standing) { a.Last, a.Commit = genesis, genesis })
		}, false}, // they copy the state of the node that asks
		"all but one rolled back": {func(all []*Standing) []*Standing {
			return each(all, all[2:], func(a *Standing) { a.Last, a.Commit = genesis, genesis })
		}, false},
		"half from another history": {func(all []*Standing) []*Standing {
			return each(all, all[4:], func(a *Standing) { a.Charter = &Charter{Lineage: 9, Roster: roster} })
		}, true},
	} {
		var answers []*Standing
		for id := uint64(members); id > 0; id-- {
			at := &Position{Term: 2, Index: 50}
			answers = append(answers, &Standing{RaftId: id << 32, Charter: &Charter{Lineage: 7, Roster: roster}, Term: 2, Last: at, Commit: at})
		}
		assert.Equal(t, test.want, inTheWay(test.change(answers), members), name)
	}
}

func each(all, some []*Standing, change func(*Standing)) []*Standing {
	for _, a := range some {
		change(a)
	}
	return all
}
