package rebuild

import (
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The nodes that take a mark and those that are asked for it must overlap (R16). A change is acknowledged once half of
// a cell's nodes have marked it. So a cell that starts can rely on its marks once fewer than half are unaccounted for.
//
// For example, six nodes of twelve mark a lock. Any seven that show a mark include one of them. Five, or seven of which
// one has lost its state folder, may all have missed it.

var errTooFewWitnesses = errors.New("too few of its nodes have shown a high-water mark: start the others, or see lockvault site accept-old --help")

// marksNeeded returns how many of a cell's nodes must mark a change. It is never less than a quorum of the log.
func marksNeeded(nodes int) int { return max(nodes/2, vault.Voters/2+1) }

// testimony is what a cell that starts has heard from one of its nodes.
type testimony struct {
	answered bool
	marked   bool // with a mark that is neither missing nor rotten
	seated   bool // the log has heard from it before. Any other is new, or the log is older than it
}

// conclusive reports whether the marks that were shown cover all that the cell has acknowledged, or no others are left to ask for.
func conclusive(nodes []testimony) bool { return weigh(nodes) > unsure }

// certainty is what a cell's marks prove.
type certainty int32

const (
	unsure    certainty = iota // a silent node's mark may cover more
	exhausted                  // too few have a mark, but there is no other to ask
	covering                   // they cover all that was acknowledged, or an operator answers for that
)

// certaintyOf reads a twin's answer. One that is out of reach cannot be asked.
func certaintyOf(theirs *Marks) certainty {
	switch {
	case theirs.GetUnsure():
		return unsure
	case theirs == nil || theirs.Blank:
		return exhausted
	}
	return covering
}

// suffice judges a cell's marks with its twin's. Both sites mark each change, so either's will do if they cover all.
func suffice(own, theirs certainty) bool {
	return max(own, theirs) == covering || min(own, theirs) == exhausted
}

func weigh(nodes []testimony) certainty {
	var silent, seated, unknownSeated, silentOthers int
	for _, n := range nodes {
		if !n.answered {
			silent++
		}
		if n.seated {
			seated++
		}
		switch {
		case n.seated && !n.marked:
			unknownSeated++
		case !n.answered:
			silentOthers++
		}
	}
	switch {
	case unknownSeated < marksNeeded(seated) && unknownSeated+silentOthers < marksNeeded(len(nodes)):
		return covering
	case silent == 0:
		return exhausted
	}
	return unsure
}

// weighAnswers is weigh for the answers of this cell's nodes. An operator's word stands in for those that are silent.
func (s *Service) weighAnswers(answers map[vault.NodeID]*Marks, highestCommitted uint64) certainty {
	if s.pardonedInThisLife(answers) || s.hasServed.Load() && s.wasCovered.Load() {
		return covering
	}
	// No node of a new cell has a mark yet, and it may be founded without some of them.
	isNew := highestCommitted == 0 && view(s, levelOf).Committed == 0
	seated := s.Log.Seated()
	var nodes []testimony
	for _, member := range s.Peers.Members() {
		marks, answered := answers[member.NodeID()]
		nodes = append(nodes, testimony{
			answered: answered,
			marked:   answered && (isNew || marks.Founded && !marks.Unsure),
			seated:   slices.Contains(seated, member.NodeID()),
		})
	}
	found := weigh(nodes)
	switch {
	case isNew && found == covering && !view(s, established), s.hasServed.Load() && found == unsure:
		found = exhausted
	case found == unsure && (s.Forced || slices.ContainsFunc(inOrder(answers), (*Marks).GetForced)):
		s.tookWord.Store(true)
		found = covering
	}
	s.wasCovered.Store(found == covering)
	return found
}

// pardonedInThisLife does not go by the log alone, which may be from before the pardon's end and all that was marked since.
// Below the level at which nodes tell each other of an operator's word, it has nothing else.
func (s *Service) pardonedInThisLife(answers map[vault.NodeID]*Marks) bool {
	return view(s, hasPardon) && (s.Peers.Map().Level() < vault.GuardLevel || slices.ContainsFunc(inOrder(answers), (*Marks).GetForced))
}

// marksNeededHere leaves out the cell's nodes that have never run, so that adding many stops no backup.
// It is 0 below the level at which nodes tell each other this.
func (s *Service) marksNeededHere() uint32 {
	if s.Peers.Map().Level() < vault.GuardLevel {
		return 0
	}
	return uint32(marksNeeded(len(s.Log.Seated())))
}

// marksNeededByMap is for a cell that does not say how many it needs.
func marksNeededByMap(nodes []*site.Node) int {
	return marksNeeded(len(slices.DeleteFunc(slices.Clone(nodes), (*site.Node).GetLeaving)))
}
