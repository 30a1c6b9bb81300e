package catalog

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// nights is one source whose refsets are logged as differences, beside the whole refsets that they stand for.
type nights struct {
	*world
	rng   *rand.Rand
	refs  []vault.Ref
	whole map[vault.BackupID][][]byte
	ids   []vault.BackupID // of whole, oldest first
	// refused counts the differences that the twin could not take.
	refused int
}

func newNights(t *testing.T, seed uint64) *nights {
	n := &nights{world: newWorld(t), rng: rand.New(rand.NewPCG(seed, 0)), refs: make([]vault.Ref, 900), whole: map[vault.BackupID][][]byte{}}
	for i := range n.refs {
		n.refs[i] = vault.Ref{Pack: vault.NewPackID(0, 1, uint64(i/5)), Slot: uint16(i % 5)}
	}
	return n
}

// nextRefs gives some refs a new pack, and has one return to an old pack.
func (n *nights) nextRefs() [][]byte {
	pack := vault.NewPackID(vault.CellID(n.rng.IntN(3)), 2, n.rng.Uint64())
	for slot := range uint16(12) {
		n.refs[n.rng.IntN(len(n.refs))] = vault.Ref{Pack: pack, Slot: slot}
	}
	n.refs[n.rng.IntN(len(n.refs))] = vault.Ref{Pack: vault.NewPackID(0, 1, n.rng.Uint64N(80)), Slot: uint16(n.rng.IntN(9))}
	repeats := refset.Repeats{n.refs[0].Pack: {refset.Slots{}.With(n.refs[0].Slot)}}
	partBytes := min(len(n.refs), PartBytes)
	return append(refset.Of(n.refs...).EncodeParts(partBytes), repeats.EncodeParts(partBytes)...)
}

// commit makes a backup, alone or in a group. meanwhile runs before the home logs it, and again before the twin does.
func (n *nights) commit(inGroup bool, lock time.Duration, meanwhile func()) {
	parts := n.nextRefs()
	var id, decided vault.BackupID
	var commands []*Command
	if inGroup {
		p := n.newParty(1)
		id, decided = p.members[0], p.id
		n.do(east, p.opening())
		parent := GetUpload(n.at(east), p.id).Group.Parent(0)
		n.do(west, p.opening(parent))
		commands = []*Command{p.committing(0)}
		commit := commands[0].GetCommitGroup().Members[0].Commit
		commit.Backup.FiledByDate = true
		if commit.Refs = baseOf(n.at(east), parent).Differ(parts); commit.Refs == nil {
			commit.Refs = Inline(parts)
		}
	} else {
		asked := &Upload{Source: "s0"}
		if lock > 0 {
			asked.Lock = span(lock)
		}
		u := n.begin(east, asked)
		id, decided = u.ID(), u.ID()
		ahead, refs := StagedOrDiffered(Pinned(n.at(east), id), id, 1, parts)
		commands = append(ahead, n.commitCommands(u, 1, nil)...)
		commands[len(ahead)].GetCommit().Refs = refs
		commands[len(ahead)].GetCommit().Backup.FiledByDate = n.rng.IntN(20) > 0 || len(n.ids) < 4
	}
	meanwhile()
	n.do(east, commands...)
	meanwhile()
	if short := ToDecidePatched(n.at(east), decided); short != nil && n.rng.IntN(20) > 0 {
		if _, err := n.try(west, short...); err != nil {
			require.ErrorIs(n, err, vault.Stale)
			n.refused++
		}
	}
	n.carry(decided)
	n.whole[id], n.ids = parts, append(n.ids, id)
}

func (n *nights) eraseAt(i int) {
	if id := n.ids[i]; n.erase(id) == 0 {
		delete(n.whole, id)
		n.ids = slices.Delete(n.ids, i, i+1)
	}
}

// check compares each backup's refset, and each generation's marks, with the whole refsets. It returns how many are links.
func (n *nights) check(s vault.Site) (links int) {
	r, want, got := n.at(s), map[uint32]refset.Set{}, map[uint32]refset.Set{}
	keys := 0
	for _, id := range n.ids {
		b := GetBackup(r, id)
		require.Equal(n, n.whole[id], b.EncodedRefs(r))
		if want[b.Generation] == nil {
			want[b.Generation] = refset.Set{}
		}
		for _, part := range n.whole[id] {
			require.NoError(n, want[b.Generation].MergeEncoded(part))
		}
		filed := b.rootPlace(r).read(r, b.RootParts)
		if keys += len(piecesOf(filed)); linkOf(filed) != nil {
			require.LessOrEqual(n, int(linkOf(filed).depth()), maxLinks)
			links++
		}
	}
	for _, g := range Generations(r) {
		got[g.ID] = refset.Set{}
		for _, refs := range Roots(r, g.ID, 0) {
			require.NoError(n, got[g.ID].MergeEncoded(refs))
		}
	}
	require.ElementsMatch(n, slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got)))
	for g := range want {
		require.Equal(n, want[g].Encode(), got[g].Encode())
	}
	require.Len(n, values(r, rootTable.key()), keys)
	require.Len(n, values(r, linkTable.key()), links)
	return links
}

func TestR9_LinkedRefsetsReadAndMarkAsWholeOnesDo(t *testing.T) {
	var links [vault.Sites]int
	for seed := range uint64(12) {
		n := newNights(t, seed)
		eraseNewest := func() {
			if len(n.ids) > 0 && n.rng.IntN(12) == 0 {
				n.eraseAt(len(n.ids) - 1)
			}
		}
		for range 60 {
			switch step := n.rng.IntN(20); {
			case step < 13 || len(n.ids) == 0:
				n.commit(n.rng.IntN(2) == 0, time.Duration(n.rng.IntN(12)/10)*year, eraseNewest)
			case step < 15:
				n.eraseAt(0)
			case step < 17:
				n.eraseAt(n.rng.IntN(len(n.ids)))
			case step < 18:
				n.lockAny()
			default:
				n.date += (20 * 24 * time.Hour).Milliseconds()
				n.doRaw(east, EpochCommand(Epoch(n.at(east))+1))
				n.doRaw(west, EpochCommand(Epoch(n.at(west))+1))
			}
			links[east] += n.check(east)
			links[west] += n.check(west)
		}
		n.replay()
		n.check(east)
		n.check(west)
	}
	require.Greater(t, min(links[east], links[west]), 1000, "most refsets should have been links")
}

func (n *nights) lockAny() {
	_ = n.change(n.ids[n.rng.IntN(len(n.ids))], n.lockFor(time.Duration(1+n.rng.IntN(2))*year)) // a lock that is shorter than the one it has is refused
}

func TestARemovedLinkIsRetiredWhole(t *testing.T) {
	n := newNights(t, 1)
	for range 3 {
		n.commit(false, 0, func() {})
	}
	want := n.whole[n.ids[1]]
	n.eraseAt(1)
	var got [][]byte
	for part := range Removals(n.at(east), true) {
		got = append(got, slices.Clone(part))
	}
	require.Equal(t, want, got)
}

func TestEverySixteenthRefsetIsWhole(t *testing.T) {
	n := newNights(t, 1)
	for range 2 * (maxLinks + 1) {
		n.commit(true, 0, func() {})
	}
	require.Equal(t, 2*maxLinks, n.check(east))
}

func TestR5_ATwinThatHasTheBaseInOtherBytesIsSentTheWholeRefset(t *testing.T) {
	for _, inGroup := range []bool{false, true} {
		n := newNights(t, 1)
		n.commit(inGroup, 0, func() {})
		first := GetBackup(n.at(west), n.ids[0])
		n.state[west].Set(first.rootPlace(n.at(west)).key(n.at(west), 0), refsOf(1).Encode())
		n.commit(inGroup, 0, func() {})
		require.Equal(t, 1, n.refused)
		require.Equal(t, n.whole[n.ids[1]], GetBackup(n.at(west), n.ids[1]).EncodedRefs(n.at(west)))
	}
}

func TestALargeDifferenceIsLoggedAndFiledInPieces(t *testing.T) {
	n := newNights(t, 1)
	n.refs = make([]vault.Ref, 3*PartBytes/len(vault.PackID{}))
	for night := range 3 {
		for i := range n.refs {
			if night == 0 || i%5 < 2 {
				n.refs[i] = vault.Ref{Pack: vault.NewPackID(0, 3, n.rng.Uint64())}
			}
		}
		n.commit(false, 0, func() {})
	}
	for s, logged := range n.logged {
		require.Len(t, piecesOf(GetBackup(&n.state[s], n.ids[2]).rootPlace(&n.state[s]).read(&n.state[s], 1)), 2)
		require.Equal(t, 2, n.check(vault.Site(s)))
		for _, command := range logged {
			require.Less(t, len(command), PartBytes+1<<10)
		}
	}
	n.eraseAt(0)
	require.Equal(t, 1, n.check(east))
	n.eraseAt(1)
	require.Zero(t, n.check(west))
	require.Empty(t, values(n.at(west), stageTable.key()))
}

func TestTheOldestBackupsRemovalLeavesTheGenerationsOfLaterOnesAlone(t *testing.T) {
	n := newNights(t, 1)
	for range 8 {
		n.commit(true, 0, func() {})
		n.date += generationSpan.Milliseconds() / 2
	}
	for s := range vault.Site(vault.Sites) {
		require.GreaterOrEqual(t, len(Generations(n.at(s))), 4)
	}
	n.eraseAt(1)
	for s := range vault.Site(vault.Sites) {
		n.check(s)
		for _, g := range Generations(n.at(s))[2:] {
			require.Zero(t, g.LastLoss)
			require.False(t, g.Locked())
		}
	}
}
