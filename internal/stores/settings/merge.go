package settings

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// merge returns the map that all take up who meet these two, in either order: one of them, or a new one whose version
// and revisions are above both. It has every change that either has, unless the other has made that void (R16).
func merge(a, b *site.Map) *site.Map {
	if a.Version == b.Version && a.Change == b.Change && isProvisional(a) == isProvisional(b) {
		return a
	}
	if cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Change, b.Change)) < 0 {
		a, b = b, a
	}
	if isProvisional(a) || isProvisional(b) {
		return mergeProvisional(a, b)
	}
	var m *site.Map
	switch ahead, behind := covers(lineageOf(a), lineageOf(b)), covers(lineageOf(b), lineageOf(a)); {
	case ahead && a.Version > b.Version && (a.Lineage == nil || passesRevisions(a, b)):
		return a
	case ahead && (a.Version > b.Version || !behind):
		m = a.CloneVT()
		m.Lineage = lineageOf(m)
	case behind && !ahead:
		m = b.CloneVT()
		m.Lineage = lineageOf(m)
	default:
		m = join(a.CloneVT(), b.CloneVT())
	}
	m.Version, m.Change = a.Version+1, site.Rendezvous(a.Change, b.Change)
	raiseRevisions(m, a, b)
	return m
}

// passesRevisions reports whether a cell that goes by an older map's revisions would take up a newer one's holds and policies.
func passesRevisions(newer, older *site.Map) bool {
	return newer.Policies.GetRevision() >= older.Policies.GetRevision() &&
		(newer.HoldsRevision > older.HoldsRevision || newer.HoldsRevision == older.HoldsRevision && sameHolds(newer, older))
}

// parted is two maps of which each has changes that the other lacks.
type parted struct{ a, b *site.Map }

// takes reports whose a part is to be: that of the only map that has changed it, or else that of both.
func (p parted) takes(part uint32) (a, b bool) {
	a, b = edited(lineageOf(p.a), lineageOf(p.b), part), edited(lineageOf(p.b), lineageOf(p.a), part)
	return a || !b, b || !a
}

// join takes the two maps apart. Where both have changed a part, it keeps what protects data.
func join(a, b *site.Map) *site.Map {
	p := parted{a, b}
	m := p.shape()
	m.Lineage = uniteLineages(lineageOf(a), lineageOf(b))
	setHolds(m, p.holds())
	m.Policies, m.Quotas, m.Credentials = p.policies(), p.quotas(), uniteCredentials(a.Credentials, b.Credentials)
	return m
}

// shapeOf returns a map with only the fields of its shapePart, which it shares.
func shapeOf(m *site.Map) *site.Map {
	return &site.Map{ClusterId: m.ClusterId, Sites: m.Sites, Cells: m.Cells, Nodes: m.Nodes, Settings: m.Settings, LastNode: m.LastNode}
}

// shape cannot unite the nodes of both, since an ID may stand for two. It takes those of the map that has gone further.
// A node first checks that no backup depends on the others: see checkNodes.
func (p parted) shape() *site.Map {
	lastEdit := func(m *site.Map) uint64 {
		return latest(slices.DeleteFunc(slices.Clone(lineageOf(m).Edits), func(e *site.Step) bool { return e.GetPart() != shapePart })).GetVersion()
	}
	replaced := func(m *site.Map) uint32 { return m.Sites[0].Incarnation + m.Sites[1].Incarnation }
	kept, other := p.a, p.b
	if a, b := p.takes(shapePart); !a || b && cmp.Or(
		cmp.Compare(replaced(p.a), replaced(p.b)), cmp.Compare(len(p.a.Cells), len(p.b.Cells)),
		cmp.Compare(p.a.NextNode(), p.b.NextNode()), cmp.Compare(lastEdit(p.a), lastEdit(p.b)),
	) < 0 {
		kept, other = other, kept
	}
	m := shapeOf(kept)
	advance(m, other)
	return m
}

// advance takes into m's shape what never goes back, since data may rest on it.
func advance(m, other *site.Map) {
	m.Settings.MaxSkew = max(m.Settings.MaxSkew, other.Settings.MaxSkew)
	m.Settings.FormatLevel = max(m.Settings.FormatLevel, other.Settings.FormatLevel)
	for id, cell := range other.Cells[:min(len(m.Cells), len(other.Cells))] {
		if own := m.Cells[id]; own.Joining && (!cell.Joining || cell.HoldsPacks) { // it may have data
			m.Cells[id] = cell
		}
	}
}

func holdLists(m *site.Map) [][]byte {
	return slices.DeleteFunc(append([][]byte{m.SealedHolds}, m.RivalHolds...), func(list []byte) bool { return len(list) == 0 })
}

func sameHolds(a, b *site.Map) bool { return slices.EqualFunc(holdLists(a), holdLists(b), bytes.Equal) }

func (p parted) holds() (lists [][]byte) {
	a, b := p.takes(holdsPart)
	if a {
		lists = holdLists(p.a)
	}
	if b {
		lists = append(lists, holdLists(p.b)...)
	}
	return lists
}

// setHolds gives a map each of the lists once.
func setHolds(m *site.Map, lists [][]byte) {
	slices.SortFunc(lists, bytes.Compare)
	if lists = slices.CompactFunc(lists, bytes.Equal); len(lists) > 0 {
		m.SealedHolds, m.RivalHolds = lists[0], lists[1:]
	}
}

// pair is what two maps have under one name. Either may be nil.
type pair[T any] struct {
	name string
	a, b *T
}

// pairs returns them in order of name.
func pairs[T any](a, b []*T, nameOf func(*T) string) (all []pair[T]) {
	at := map[string]int{}
	for _, item := range a {
		at[nameOf(item)], all = len(all), append(all, pair[T]{name: nameOf(item), a: item})
	}
	for _, item := range b {
		if i, found := at[nameOf(item)]; found {
			all[i].b = item
		} else {
			all = append(all, pair[T]{name: nameOf(item), b: item})
		}
	}
	slices.SortFunc(all, func(x, y pair[T]) int { return strings.Compare(x.name, y.name) })
	return all
}

// kept returns the items of a pair that are to stay.
func (x pair[T]) kept(a, b bool) (items []*T) {
	if a && x.a != nil {
		items = append(items, x.a)
	}
	if b && x.b != nil {
		items = append(items, x.b)
	}
	return items
}

func samePolicy(a, b *policy.Policy) bool { return proto.Equal(a, b) }

func samePolicies(a, b *site.Map) bool {
	return slices.EqualFunc(a.Policies.GetPolicies(), b.Policies.GetPolicies(), samePolicy)
}

// policies takes those of the only history that has changed any. Otherwise no choice is safe: a policy may be what lets a backup
// expire, or what keeps it from another. So each on which they differ stays, with its locks, and keeps every backup until it is set again (R17).
func (p parted) policies() *policy.Set {
	switch a, b := p.takes(policiesPart); {
	case !b || p.a.Policies == nil && p.b.Policies == nil:
		return p.a.Policies
	case !a:
		return p.b.Policies
	}
	return p.policiesOfBoth()
}

func (p parted) policiesOfBoth() *policy.Set {
	set := &policy.Set{LastEdit: p.a.Policies.GetLastEdit()}
	var rivals []*policy.Policy
	for _, both := range pairs(p.a.Policies.GetPolicies(), p.b.Policies.GetPolicies(), (*policy.Policy).GetName) {
		kept := both.kept(true, true)
		if !samePolicy(both.a, both.b) {
			both.a.KeepAll()
			both.b.KeepAll()
			set.LastEdit = site.Rendezvous(p.a.Change, p.b.Change) // nobody has seen these policies
		}
		if len(kept) > 1 && !samePolicy(both.a, both.b) {
			rivals = append(rivals, both.b)
		}
		set.Policies = append(set.Policies, kept[0])
	}
	for _, rival := range rivals {
		raw, _ := rival.MarshalVT() // no field can fail
		suffix := fmt.Sprintf("-%08x", crc32.ChecksumIEEE(raw))
		rival.Name = strings.ToValidUTF8(rival.Name[:min(len(rival.Name), catalog.MaxNameBytes-len(suffix))], "") + suffix
		if set.Named(rival.Name) == nil {
			set.Policies = append(set.Policies, rival)
		}
	}
	return set
}
