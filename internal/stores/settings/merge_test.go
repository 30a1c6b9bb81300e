package settings

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func foundingMap() *site.Map {
	return &site.Map{
		Version: 1, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Cells: []*site.Cell{{}}, Settings: site.DefaultSettings(),
		Nodes: []*site.Node{{Id: 1, Address: "a:1"}}, Policies: new(policy.Set), Credentials: new(site.Credentials),
	}
}

func changed(base *site.Map, life uint64, change func(*site.Map)) *site.Map {
	next := base.CloneVT()
	change(next)
	follow(base, next, &site.Step{Life: life, Version: base.Version + 1}, nil)
	next.Change = site.Rendezvous(life, next.Version)
	return next
}

// holdsOf takes each byte of a sealed list for a hold.
func holdsOf(m *site.Map) []byte {
	all := slices.Concat(holdLists(m)...)
	slices.Sort(all)
	return slices.Compact(all)
}

func hold(name byte) func(*site.Map) {
	return func(m *site.Map) {
		m.SealedHolds, m.RivalHolds, m.HoldsRevision = append(holdsOf(m), name), nil, m.HoldsRevision+1
	}
}

func keep(name string, days int64) func(*site.Map) {
	return func(m *site.Map) {
		m.Policies.Policies = slices.DeleteFunc(m.Policies.Policies, func(p *policy.Policy) bool { return p.Name == name })
		if m.Policies.Revision++; days > 0 {
			m.Policies.Policies = append(m.Policies.Policies, &policy.Policy{Name: name, Rules: &policy.Rules{Within: days}})
		}
	}
}

// Several logs add holds and revocations, go back, and meet in any order.
func TestR16_MapsThatMeetInAnyOrderEndAsOneWithEveryHoldAndRevocation(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		maps, lives, past := slices.Repeat([]*site.Map{foundingMap()}, 4), []uint64{1, 2, 3, 4}, []*site.Map{foundingMap()}
		meet := func(i int, other *site.Map) {
			m := merge(maps[i], other)
			require.True(t, proto.Equal(m, merge(other, maps[i])), "seed %d: the order matters", seed)
			for _, old := range []*site.Map{maps[i], other} {
				require.Subset(t, holdsOf(m), holdsOf(old), "seed %d", seed)
				require.True(t, proto.Equal(m, old) || m.Version > old.Version && passesRevisions(m, old), "seed %d", seed)
				require.Same(t, m, merge(m, old), "seed %d", seed)
			}
			maps[i] = m
		}
		var holds, revoked int
		for range 30 {
			switch i := random.IntN(len(maps)); random.IntN(6) {
			case 0:
				holds++
				maps[i] = changed(maps[i], lives[i], hold(byte(holds)))
			case 1:
				revoked++
				maps[i] = changed(maps[i], lives[i], func(m *site.Map) {
					m.Credentials.Revoked = append(m.Credentials.Revoked, &site.Revocation{Serial: fmt.Sprintf("%02d", revoked)})
				})
			case 2:
				maps[i] = changed(maps[i], lives[i], keep(fmt.Sprint(random.IntN(2)), random.Int64N(3)))
			case 3:
				maps[i], lives[i] = past[random.IntN(len(past))], random.Uint64()
			default:
				meet(i, maps[random.IntN(len(maps))])
			}
			past = append(past, maps...)
		}
		for _, old := range past {
			meet(random.IntN(len(maps)), old)
		}
		for meetings := 0; slices.ContainsFunc(maps, func(m *site.Map) bool { return !proto.Equal(m, maps[0]) }); meetings++ {
			require.Less(t, meetings, 200, "seed %d: they never agree", seed)
			meet(random.IntN(len(maps)), maps[random.IntN(len(maps))])
		}
		require.Len(t, holdsOf(maps[0]), holds, "seed %d", seed)
		require.Len(t, maps[0].Credentials.Revoked, revoked, "seed %d", seed)
	}
}

// Each history changes policies that overlap. Whatever the merged ones let expire, both histories would have.
func TestR17_AMergeLetsNothingExpireThatEitherHistoryKeeps(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	backups := []policy.Backup{{Created: now.Add(-50 * day), Counted: 50 * day}, {Created: now.Add(-5 * day), Counted: 5 * day}, {Created: now}}
	expires := func(set *policy.Set, source string) (ages []bool) {
		planner, err := set.Planner()
		require.NoError(t, err)
		for i, fate := range planner.Plan(source, backups) {
			ages = append(ages, fate.Expire && fate.Age <= backups[i].Counted)
		}
		return ages
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		edit := func(m *site.Map, life uint64) *site.Map {
			for began := m; samePolicies(m, began) || random.IntN(2) == 0; {
				m = changed(m, life, func(m *site.Map) {
					name, change := fmt.Sprint(random.IntN(3)), &policy.Pending{Rules: &policy.Rules{
						Sources: []string{[]string{"a", "b", "*"}[random.IntN(3)]}, Zone: "UTC", Within: int64(day) << random.IntN(7), Tiers: []*policy.Tier{{}, {}, {}, {}},
					}}
					_ = m.Policies.Propose(name, []*policy.Pending{change, change, {}, nil}[random.IntN(4)]) // there may be nothing to remove or undo
					if random.IntN(3) > 0 {
						m.Policies.Activate(name)
					}
				})
			}
			return m
		}
		base := edit(foundingMap(), 1)
		a, b := edit(base, 1), edit(base, 2)
		merged := merge(a, b).Policies
		for _, source := range []string{"a", "b"} {
			for i, goes := range expires(merged, source) {
				require.False(t, goes && (!expires(a.Policies, source)[i] || !expires(b.Policies, source)[i]), "seed %d", seed)
			}
		}
	}
}

func TestR17_AConfigsMapBringsBackNoPolicyAndNoHold(t *testing.T) {
	then := changed(changed(foundingMap(), 1<<60+1, keep("harsh", 1)), 1<<60+1, hold('h'))
	then = changed(then, 1<<60+1, func(m *site.Map) { m.Nodes = append(m.Nodes, &site.Node{Id: 2, Address: "b:1"}) })
	now := changed(changed(then, 2, keep("harsh", 0)), 2, func(m *site.Map) { m.SealedHolds, m.HoldsRevision = nil, 2 })
	stripped, rounded := then.CloneVT(), then.CloneVT()
	stripped.Lineage, rounded.Lineage.Made[0].Life = nil, 1<<60
	for _, config := range []*site.Map{FromConfig(stripped), FromConfig(rounded)} {
		require.Same(t, now, merge(config, now))
		require.True(t, samePolicies(then, merge(config, then)))
		lagging := merge(config, changed(foundingMap(), 1<<60+1, keep("harsh", 1)))
		require.Len(t, lagging.Nodes, 2)
		require.Empty(t, merge(lagging, now).Policies.Policies)
		require.Empty(t, holdsOf(merge(lagging, now)))
	}
}

func TestR16_AConfigFromAnAbandonedHistoryUndoesNoChangeToTheNodes(t *testing.T) {
	add := func(address string) func(*site.Map) {
		return func(m *site.Map) { m.Nodes = append(m.Nodes, &site.Node{Id: uint32(m.NextNode()), Address: address}) }
	}
	base := changed(foundingMap(), 1, add("b:1"))
	for name, changes := range map[string][2]func(*site.Map){
		"added":         {hold('h'), add("c:1")},
		"added another": {add("d:1"), add("c:1")},
		"leaving":       {hold('h'), func(m *site.Map) { m.Nodes[1].Leaving = true }},
		"removed":       {hold('h'), func(m *site.Map) { m.Nodes, m.LastNode = m.Nodes[:1], 2 }},
	} {
		config, present := FromConfig(changed(changed(base, 1, changes[0]), 1, hold('i'))), changed(base, 2, changes[1])
		for _, m := range []*site.Map{merge(config, present), merge(present, config)} {
			require.True(t, proto.Equal(shapeOf(present), shapeOf(m)), name)
			require.Greater(t, m.Version, config.Version, name)
		}
		later := changed(changed(present, 2, add("e:1")), 2, hold('h'))
		for _, lagging := range []*site.Map{base, present} {
			require.True(t, proto.Equal(shapeOf(later), shapeOf(merge(FromConfig(later), lagging))), name)
		}
	}
}

func TestR16_AMergeKeepsWhatOnlyOneHistoryChanged(t *testing.T) {
	base := changed(foundingMap(), 1, hold('h'))
	released := changed(base, 1, func(m *site.Map) { m.SealedHolds, m.HoldsRevision = nil, 2 })
	grown := changed(base, 2, func(m *site.Map) { m.Nodes = append(m.Nodes, &site.Node{Id: 2, Address: "b:1"}) })
	limited := changed(grown, 2, func(m *site.Map) { m.Quotas = []*site.Quota{{Sources: "*", Bytes: 1}} })
	edit := &site.Step{Life: 2, Version: limited.Version, Part: quotaPart("*")} // as 0.5.0 listed it
	limited.Lineage.Edits = unite(limited.Lineage.Edits, edit)
	m := merge(released, limited)
	require.Empty(t, holdsOf(m))
	require.Len(t, m.Nodes, 2)
	require.Len(t, m.Quotas, 1)
}

func TestR16_AMapOfAnEarlierReleaseIsMergedUnlessItIsKnownToBeOlder(t *testing.T) {
	older := foundingMap()
	older.Version, older.SealedHolds, older.HoldsRevision = 5, []byte("a"), 1
	released := changed(older, 1, func(m *site.Map) { m.SealedHolds, m.HoldsRevision = nil, 2 })
	require.Same(t, released, merge(older, released))
	newer := older.CloneVT()
	newer.Version, newer.SealedHolds = 6, []byte("b")
	require.Equal(t, []byte("ab"), holdsOf(merge(newer, changed(older, 1, hold('a')))))
}

func TestALineageIsBoundedAndStillCoversItsAncestors(t *testing.T) {
	first := changed(foundingMap(), 1, hold('h'))
	m := changed(first, 2, func(m *site.Map) { m.SealedHolds, m.HoldsRevision = nil, 2 })
	for life := range uint64(maxLives + 10) {
		m = changed(m, life+3, keep("p", int64(life)))
	}
	require.Len(t, m.Lineage.Made, maxLives)
	require.Len(t, m.Lineage.Edits, 1)
	require.Same(t, m, merge(first, m))
}

// A field that merge does not know would be dropped when histories meet.
func TestMergeKnowsEveryFieldOfTheMap(t *testing.T) {
	for count, m := range map[int]proto.Message{15: new(site.Map), 3: new(site.Credentials), 7: new(site.Revocation)} {
		require.Equal(t, count, m.ProtoReflect().Descriptor().Fields().Len(), "give the new field of %T a rule in merge.go", m)
	}
}

func TestR26_MergedRevocationsKeepEachSitesFirstDate(t *testing.T) {
	a, b := &site.Revocation{MadeAlone: map[uint32]int64{0: 7}}, &site.Revocation{MadeAlone: map[uint32]int64{0: 9, 1: 8}}
	require.Equal(t, map[uint32]int64{0: 7, 1: 8}, a.With(b).MadeAlone)
	require.Equal(t, map[uint32]int64{0: 7, 1: 8}, b.With(a).MadeAlone)
}

func TestZ17_MergedSuspensionsStopS3KeysIfEitherDoes(t *testing.T) {
	a, b := &site.Revocation{StopsS3Keys: true}, new(site.Revocation)
	require.True(t, a.With(b).StopsS3Keys)
	require.True(t, b.With(a).StopsS3Keys)
	require.False(t, b.With(b).StopsS3Keys)
}

func TestF183_TheHalvesOfOneRevocationSpareWhatEitherDoes(t *testing.T) {
	a, b := &site.Revocation{Command: 7, Spares: [][]byte{{2}}}, &site.Revocation{Command: 7, Spares: [][]byte{{1}}}
	require.Equal(t, [][]byte{{1}, {2}}, a.With(b).Spares)
	require.Equal(t, [][]byte{{1}, {2}}, b.With(a).Spares)
	b.Command++
	require.Empty(t, a.With(b).With(a).Spares)
}

func TestR24_MergedRevocationsSpareOnlyWhatBothDo(t *testing.T) {
	a, b := &site.Revocation{Spares: [][]byte{{1}, {2}}}, &site.Revocation{Spares: [][]byte{{2}, {3}}}
	require.Equal(t, [][]byte{{2}}, a.With(b).Spares)
	require.Equal(t, [][]byte{{2}}, b.With(a).Spares)
}
