package settings

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Two clusters whose cells 0 have replaced each other may both list the other cells. The backups in such a cell have
// chunks that only its own cell 0 knows of, so it must never change sides, and no change passes from one side's map
// to the other's (R8). Only the two halves of a cell that a cut has left on different sides must come to agree.
// They go by an order in which no cluster can raise its place.

// areTwoClusters is site.AreTwoClusters for maps that nodes have made. A stray map of a lost site has replaced nobody.
func areTwoClusters(a, b *site.Map) bool {
	return len(replacedIn(a)) > 0 && len(replacedIn(b)) > 0 && !isProvisional(a) && !isProvisional(b) &&
		site.AreTwoClusters(a, b)
}

// prevails reports whether a cell that is divided between two clusters goes to the first. That is the one which had
// the tiebreaker's turn, or else the one with the oldest node in a cell 0.
func prevails(a, b *site.Map) bool {
	if hasUnclaimed(a) != hasUnclaimed(b) {
		return hasUnclaimed(b)
	}
	order := func(x, y *site.Node) int { return cmp.Or(cmp.Compare(x.Id, y.Id), cmp.Compare(x.Site, y.Site)) }
	oldest := func(m *site.Map) *site.Node {
		return slices.MinFunc(slices.Concat(m.Members(0, 0), m.Members(1, 0)), order)
	}
	return order(oldest(a), oldest(b)) < 0
}

// checkSide refuses a second cluster's map, unless it prevails and comes from this node's cell or its twin.
func checkSide(own, sent *site.Map, self *site.Node, sender vault.NodeID) error {
	if !areTwoClusters(own, sent) {
		return nil
	}
	from := own.Node(sender)
	if self.Cell == 0 || from == nil || from.Cell != self.Cell || !prevails(sent, own) {
		return errSplit
	}
	return nil
}

// isForeign reports whether take has refused a map as another cluster's. Its sender's records are that cluster's too.
func isForeign(err error) bool {
	return errors.Is(err, errSplit) || IsRift(err) || errors.Is(err, errLostSecret)
}

// MayCall reports whether a node that m has yet to list may make a call. After a replacement of a cell 0 it could be
// a second cluster's, so it must first bring a map that lists it.
func MayCall(m *site.Map, method wire.Spec) bool {
	return method.Name == offerMethod.Name || len(replacedIn(m)) == 0
}
