package backup

import (
	"slices"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A chunk that was edited in place will probably be edited again. So it is split: stored as fragments, of which
// the next edit replaces one or two. The file's cuts and keys stay as they are. See journal/finer-chunks.md.
//
// Only a chunk that the parent and the cluster both lack is split, and its hint says when.

// splitHint is what the parent suggests about a new chunk.
type splitHint uint8

const (
	// neverSplit is for short chunks, and for files that may hold no split ones.
	neverSplit splitHint = iota
	// unknownPast has nothing in its favour, but another backup may have split it. If its first fragment is found, it is overSplit.
	unknownPast
	// overSplit lies where the parent has a split chunk. It is split if any of its fragments is found.
	overSplit
	// firstEdit begins and ends where a whole chunk of the parent does. It is split if its file's edits are often so small.
	firstEdit
)

// editCounts counts a file's new chunks that replace old ones, as far as it has been cut. A small edit leaves the cuts as they were.
type editCounts struct{ all, small atomic.Int64 }

// oftenSmall is false for a file that is rewritten in long runs. The next edit would replace most of a chunk's fragments too.
func (e *editCounts) oftenSmall() bool { return 3*e.small.Load() >= e.all.Load() }

// The states of pending.form. A chunk that is undecided becomes one or the other, once.
const (
	storedWhole = iota
	undecided
	storedSplit
)

// fragmentWeight is about what a pending fragment takes in memory.
const fragmentWeight = 128

// maySplit reports whether a step's file may hold split chunks. A small one is not worth the nodes that they need.
func (r *run) maySplit(s *step) bool {
	return r.splits && (!s.node.Linked || r.splitsLinked()) && (s.file.streamed || s.node.Size > tree.MaxUnsplitBytes)
}

// splitsLinked is false while a node may run 0.6.0, which matches the names of a file by how its chunks are stored.
func (r *run) splitsLinked() bool { return r.Cluster.Map().Level() >= vault.GuardLevel }

// splitter asks about a query's chunks, and splits some of those that the cluster lacks. It is safe for concurrent use.
type splitter struct {
	*run
	recent *recent
	// finding says that the last query found something.
	finding atomic.Bool
	// made counts fragments for the walk, which bounds their memory.
	made atomic.Int64
}

// candidate is a chunk that may be split, with some or all of its fragments.
type candidate struct {
	want
	fragments []want
}

func (c *candidate) partlyStored() bool { return slices.ContainsFunc(c.fragments, want.isStored) }

// query leaves in each group what is to be sent, and settles the rest. After a failure it settles all.
func (s *splitter) query(groups []*group) {
	var all []want
	for _, g := range groups {
		all = append(all, g.wants...)
	}
	probes := s.probes(all)
	asked := slices.Concat(all, probes)
	if !s.sender.query(asked) {
		for _, g := range groups {
			g.wants = nil
		}
		return
	}
	found := slices.ContainsFunc(asked, want.isStored)
	s.finding.Store(found)
	lacking := slices.DeleteFunc(all, want.isStored)
	for _, w := range lacking {
		if w.hint == firstEdit && !w.edits.oftenSmall() {
			w.hint = unknownPast
		}
	}
	if found || len(probes) == 0 {
		for _, c := range s.lookForFragments(lacking, 1, unknownPast) {
			if c.partlyStored() {
				c.hint = overSplit
			}
		}
	}
	split := map[*pending][]want{}
	for _, c := range s.lookForFragments(lacking, chunk.MaxFragments, overSplit, firstEdit) {
		if c.hint == firstEdit || c.partlyStored() {
			split[c.pending] = s.split(c)
		}
	}
	for _, g := range groups {
		var toSend []want
		for _, w := range g.wants {
			if instead, chosen := split[w.pending]; chosen {
				toSend = append(toSend, instead...)
			} else if !w.isStored() {
				toSend = append(toSend, w)
			}
		}
		g.wants = toSend
	}
}

// probes returns two fragments to ask about with the chunks, while queries find nothing.
// If those are lacking too, the data is new, and no second query looks for its fragments.
func (s *splitter) probes(all []want) (probes []want) {
	if s.finding.Load() || len(all)+2 > api.MaxBatchChunks {
		return nil
	}
	unknown := slices.DeleteFunc(slices.Clone(all), func(w want) bool { return w.hint != unknownPast })
	if len(unknown) == 0 {
		return nil
	}
	probes = slices.Concat(s.fragmentsOf(unknown[0], 1), s.fragmentsOf(unknown[len(unknown)-1], 1))
	for _, probe := range probes {
		probe.settled.Add(1) // nobody waits for it
	}
	return probes
}

// lookForFragments asks about the first so many fragments of each chunk that has one of the hints. A failure fails the run.
func (s *splitter) lookForFragments(lacking []want, most int, hints ...splitHint) (candidates []candidate) {
	var asked []want
	for _, w := range lacking {
		if slices.Contains(hints, w.hint) {
			fragments := s.fragmentsOf(w, most)
			candidates, asked = append(candidates, candidate{w, fragments}), append(asked, fragments...)
		}
	}
	for some := range slices.Chunk(asked, api.MaxBatchChunks) {
		refs, err := s.sender.lookUp(some)
		if err != nil {
			s.fail(err)
			return nil
		}
		for i, ref := range refs {
			some[i].Ref = ref
		}
	}
	return candidates
}

// fragmentsOf names the first so many fragments of a chunk.
func (s *splitter) fragmentsOf(whole want, most int) (fragments []want) {
	for rest, offset := whole.bytes, whole.offset; len(rest) > 0 && len(fragments) < most; {
		length := s.cutter.NextFragment(offset, len(rest))
		pointer := vault.Pointer{Key: s.Codec.Key(rest[:length]), Size: uint32(length)}
		fragments = append(fragments, want{&pending{Pointer: pointer}, rest[:length]})
		rest, offset = rest[length:], offset+int64(length)
	}
	return fragments
}

// split settles a chunk as its fragments, unless a file that needs it whole came first. It returns what is to be sent.
func (s *splitter) split(c candidate) (toSend []want) {
	if !c.form.CompareAndSwap(undecided, storedSplit) {
		return []want{c.want}
	}
	defer c.settled.Done()
	s.made.Add(int64(len(c.fragments)))
	c.pending.fragments = make([]*pending, len(c.fragments))
	// Each fragment needs room to be sealed in place. So they move apart, into the chunk's gap, the last one first.
	room := c.bytes[:cap(c.bytes)]
	for i, fragment := range slices.Backward(c.fragments) {
		adopted, isNew := s.recent.adopt(&fragment.Pointer, neverSplit)
		c.pending.fragments[i] = adopted
		if isNew && fragment.isStored() {
			adopted.settled.Done()
		} else if isNew {
			adopted.isFragment = true
			at := len(room) - len(fragment.bytes) - chunk.Overhead
			toSend = append(toSend, want{adopted, append(room[at:at:len(room)], fragment.bytes...)})
			room = room[:at]
		}
	}
	slices.Reverse(toSend)
	return toSend
}
