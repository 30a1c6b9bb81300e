package catalog

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
	"github.com/lockvault/lockvault/internal/log/tally/tallytest"
)

var tallies = tallytest.Machine{Name: rsm.Catalog, Apply: Apply, Step: ToTally().Encode(), Done: Tallied}

// toRead returns the spans of its twin's summaries that a site would read.
func toRead(t require.TestingT, own, twin rsm.Reader) []tally.Span {
	ours, _ := SummaryDigests(own)
	theirs, _ := SummaryDigests(twin)
	spans, _, err := ours.Unlike(theirs.Page(0, 1<<20))
	require.NoError(t, err)
	return spans
}

// checkTallies ends every test's history. It plays the logs again with the sums kept, and after each command demands that
// they are those of the records, and that the digests hide nothing in which one site is behind the other (R16).
func (w *world) checkTallies() {
	const mostCommands = 60
	if _, isTest := w.TB.(*testing.T); !isTest {
		return
	}
	var state [vault.Sites]rsm.Mem
	for s := range vault.Site(vault.Sites) {
		require.NoError(w, tallies.Sum(&state[s], &rsm.Entry{Site: s}))
	}
	for i := range mostCommands {
		for s := range vault.Site(vault.Sites) {
			if i >= len(w.logged[s]) {
				continue
			}
			at := &rsm.Entry{Index: uint64(i + 1), Term: 1, Site: s, Emit: func([]byte) {}}
			_, _ = Apply(&state[s], at, w.logged[s][i]) // some are refused
			require.NoError(w, tallies.Check(&state[s], at))
			for id := range Wraps(&state[s], s) {
				whole, keys := Kept(&state[s], id), KeptKeys(&state[s], id, s)
				require.Equal(w, []any{whole.Id, whole.FreshSecret, whole.Wraps[s]}, []any{keys.Id, keys.FreshSecret, keys.Wraps[s]})
			}
			for own := range vault.Site(vault.Sites) {
				spans := toRead(w, &state[own], &state[own.Other()])
				page := Summaries(&state[own.Other()], tally.Span{}, mostCommands)
				require.Equal(w, summariesByLookUps(&state[own.Other()], mostCommands), page)
				unlike := bytes.Join(slices.Collect(Unlike(&state[own], page)), nil)
				for summary := range slices.Chunk(page, SummarySize) {
					differs := Behind(&state[own], own, summary) || Missed(&state[own], own, summary)
					require.True(w, !differs || tally.AnyHolds(spans, summary[:idSize]), "%v is hidden", vault.BackupID(summary))
					require.True(w, !differs || bytes.Contains(unlike, summary), "%x is passed over", summary)
				}
			}
		}
	}
}

// A catalog of an earlier release is summed while it changes.
func TestSumsThatAreMadeInStepsAnswerAsTheRecordsDo(t *testing.T) {
	const count, perRange = 3000, 100
	m := &machine{Writer: new(rsm.Mem), at: new(rsm.Entry)}
	idOf := func(n int) vault.BackupID { return vault.NewBackupID(0, 0, int64(n/perRange)<<rangeBits, uint64(n)) }
	put := func(n int, firstHolder uint32) {
		wrap := &Wrap{Secret: uint64(n) + uint64(firstHolder), Nodes: []uint32{firstHolder, 2, 3, 4, 5, 6}}
		m.putBackup(idOf(n), &Backup{Sequence: FirstSequence, Wraps: []*Wrap{wrap, {}}})
		m.writeTallies()
	}
	for n := range count {
		put(n, 1)
	}
	for steps := 0; !Tallied(m); steps++ {
		require.Equal(t, []tally.Span{{}}, SpansNaming(m, []uint32{7}), "sums count only once they are whole")
		put(steps, 7)
		put(count-1-steps, 7)
		require.Equal(t, uint64(2*steps+2), Placements(m, 0)[Placement{2, 3, 4, 5, 6, 7}])
		m.tallyMore()
		m.writeTallies()
	}
	require.NoError(t, tallies.Check(m.Writer, m.at))
	require.Equal(t, map[Placement]uint64{{1, 2, 3, 4, 5, 6}: count - 6, {2, 3, 4, 5, 6, 7}: 6}, Placements(m, 0))
	require.Len(t, maps.Collect(WrapsIn(m, 0, SpansNaming(m, []uint32{7}))), 2*perRange)

	held := map[tally.Range]tally.Digest{}
	hold := func(id vault.BackupID, secret tally.Digest) {
		secret.Add(held[RangeOf(id)])
		held[RangeOf(id)] = secret
	}
	for id, wrap := range Wraps(m, 0) {
		hold(id, SecretDigest(id, wrap.Secret))
	}
	require.Empty(t, SpansUnlike(m, 2, held))
	hold(idOf(500), SecretDigest(idOf(500), 501).Negated()) // another secret's shard in the right one's place
	hold(idOf(500), SecretDigest(idOf(500), 502))
	hold(idOf(count), SecretDigest(idOf(count), 1)) // a stray
	delete(held, RangeOf(idOf(900)))
	spans := SpansUnlike(m, 2, held)
	require.Len(t, spans, 3)
	for _, n := range []int{500, 900, count} {
		id := idOf(n)
		require.True(t, tally.AnyHolds(spans, id[:]))
	}
}
