package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// splitForSave splits a group's chunks as query would, but needs no upload. It leaves in the group all that the parent lacks.
// It reports false, and changes nothing, if the cluster gave no answer.
func (s *splitter) splitForSave(g *group) bool {
	var asked []want
	candidates := map[*pending]candidate{}
	for _, w := range g.wants {
		if w.hint != neverSplit {
			c := candidate{w, s.fragmentsOf(w, chunk.MaxFragments)}
			candidates[w.pending], asked = c, append(append(asked, w), c.fragments...)
		}
	}
	if len(asked) == 0 {
		return true
	}
	stored, answered := s.peek(asked)
	if !answered {
		return false
	}
	var toSend []want
	for _, w := range g.wants {
		switch c, maySplit := candidates[w.pending]; {
		case w.isStored():
			w.settled.Done()
		case maySplit && !stored[w.pending] && c.isWorthSplitting(stored):
			toSend = append(toSend, s.split(c)...)
		default:
			toSend = append(toSend, w)
		}
	}
	g.wants = toSend
	return true
}

// isWorthSplitting follows the hint of a chunk that the cluster lacks.
func (c *candidate) isWorthSplitting(stored map[*pending]bool) bool {
	switch {
	case c.hint == firstEdit && c.edits.oftenSmall():
		return true
	case c.hint == overSplit:
		return slices.ContainsFunc(c.fragments, func(fragment want) bool { return stored[fragment.pending] })
	}
	return stored[c.fragments[0].pending]
}

// peek returns which chunks the cluster has, and gives those of the parent their refs.
func (r *run) peek(asked []want) (stored map[*pending]bool, answered bool) {
	if len(asked) > api.MaxBatchChunks || len(r.begun.Parent) == 0 || r.Cluster.Map().Level() < vault.LineLevel {
		return nil, false
	}
	request := &api.PeekRequest{Begin: r.hello.unopened, Parent: r.begun.Parent}
	for _, w := range asked {
		id := w.Key.ID()
		request.Ids = append(request.Ids, id[:]...)
	}
	reply, _ := call(r.ctx, r.hello, r.hello.route.With(remote.Brief), api.Peek, request) // an upload would say what is wrong
	refs, err := vault.ParseRefs(reply.GetInherited())
	if err != nil || len(refs) != len(asked) || len(reply.GetStored()) != len(asked) {
		return nil, false
	}
	stored = make(map[*pending]bool, len(asked))
	for i, w := range asked {
		if stored[w.pending] = reply.Stored[i]; !r.parent.duplicates.Has(refs[i]) {
			w.Ref = refs[i]
		}
	}
	return stored, true
}
