package cases

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// If both sites go back and serve, one reference can be opened in two histories. When they meet it is one case,
// with the paths and sources of both. A closing counts only for the openings that it has searched for (R16).

func openingsOf(c *api.Case) []*api.Opening {
	return append([]*api.Opening{{Nonce: c.Nonce, SealedPaths: c.SealedPaths}}, c.Rivals...)
}

// includes reports whether a case has every opening of another.
func includes(c, other *api.Case) bool {
	own := openingsOf(c)
	return !slices.ContainsFunc(openingsOf(other), func(o *api.Opening) bool {
		return !slices.ContainsFunc(own, func(mine *api.Opening) bool { return mine.GetNonce() == o.GetNonce() })
	})
}

// dropPaths leaves a case only the nonces of its openings.
func dropPaths(c *api.Case) {
	c.SealedPaths = nil
	for _, rival := range c.Rivals {
		rival.SealedPaths = nil
	}
}

// haveParted reports whether two records of a reference differ by more than a closing or a review that one has yet to hear of.
func haveParted(a, b *api.Case) bool {
	return !includes(a, b) || !includes(b, a) || a.Nonce != b.Nonce || !slices.Equal(a.Sources, b.Sources) ||
		a.Closed != 0 && b.Closed != 0 && compareClosings(a, b) != 0
}

func compareClosings(a, b *api.Case) int {
	return cmp.Or(cmp.Compare(a.Closed, b.Closed), cmp.Compare(a.ClosedBy, b.ClosedBy), cmp.Compare(a.Nonce, b.Nonce), slices.Compare(a.Sources, b.Sources))
}

// join returns what a site keeps of its own record of a reference and the other's, which have parted. Of two closings the later stays.
func join(own, sent *api.Case) *api.Case {
	ends := func(c, other *api.Case) bool {
		return c.Closed != 0 && (other.Closed == 0 && includes(c, other) || other.Closed != 0 && compareClosings(c, other) >= 0)
	}
	kept, other := own, sent
	switch {
	case ends(own, sent):
	case ends(sent, own), own.Closed != 0, sent.Closed == 0 && cmp.Or(cmp.Compare(sent.Deadline, own.Deadline), cmp.Compare(sent.Nonce, own.Nonce)) < 0:
		kept, other = sent, own
	}
	c := kept.CloneVT()
	if c.Closed == 0 && other.Closed == 0 {
		c.Sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Sources, other.Sources))))
	}
	all := slices.Concat(c.Rivals, openingsOf(other.CloneVT()))
	slices.SortFunc(all, func(a, b *api.Opening) int {
		return cmp.Or(cmp.Compare(a.Nonce, b.Nonce), bytes.Compare(b.SealedPaths, a.SealedPaths)) // one with paths first
	})
	all = slices.CompactFunc(all, func(a, b *api.Opening) bool { return a.Nonce == b.Nonce })
	c.Rivals = slices.DeleteFunc(all, func(o *api.Opening) bool { return o.Nonce == c.Nonce })
	c.Closing, c.Reviewed, c.RetainedUntil, c.Tentative = max(own.Closing, sent.Closing), max(own.Reviewed, sent.Reviewed), 0, 0
	if ends(own, sent) {
		c.Tentative = own.Tentative
	}
	return c
}

// addOpening gives a case more paths, or tells it of a reinstated backup, which reopens it. Either way a closing that
// is under way no longer counts. idle means that nothing has happened that belongs in the audit trail.
func addOpening(c *api.Case, opening *api.Opening) (idle bool, _ error) {
	wasOpen, reopens := c.Closed == 0, opening.Reinstated != nil
	switch {
	case includes(c, &api.Case{Nonce: opening.Nonce}):
		return true, nil
	case !wasOpen && !reopens:
		return true, errClosed(c.Reference)
	case !wasOpen:
		c.Closed, c.ClosedBy, c.Tentative = 0, "", 0
	}
	c.Rivals, c.RetainedUntil = append(c.Rivals, opening), 0
	return wasOpen && reopens, nil
}

func errClosed(reference string) error {
	return vault.Errorf(vault.Failed, "case %q is closed", reference)
}

// needsPaths reports whether a case was reopened after its closing had dropped its paths, and has been given none since.
func needsPaths(c *api.Case) bool {
	return c.Closed == 0 && !slices.ContainsFunc(openingsOf(c), func(o *api.Opening) bool { return o.SealedPaths != nil })
}
