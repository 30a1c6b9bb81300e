package settings

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A node on an image from before a rotation obeys whoever has the replaced master secret, so its map may be his.
// Such a map adds to the cluster's only what protects data: see salvage (R32).
//
// A secret comes into force only once both sites have logged it. So whatever one site does by itself in a cut is done
// on a map that has the secret, or else before the secret is in force anywhere, and is merged as always.

var (
	errOtherSecret = vault.Errorf(vault.Unavailable, "the map has a master secret that does not follow from this node's")
	errLostSecret  = vault.Errorf(vault.Unavailable, "the map has a master secret that never came into force")
	errUnadmitted  = vault.Errorf(vault.Unavailable, "the map does not admit the node that offers it")
)

// outdates reports whether a has a master secret in force that b has never heard of.
func outdates(a, b *site.Map) bool {
	ours, theirs := a.Generation(), b.Generation()
	switch inForce := ours.GetInForce(); {
	case isProvisional(a) || isProvisional(b) || theirs.GetInForce() >= inForce:
		return false
	case theirs.GetNumber() == inForce && ours.Number == inForce: // two rotations drew one number, and b's was lost
		return !bytes.Equal(ours.Root, theirs.Root)
	default:
		return theirs.GetNumber() < inForce
	}
}

// checkSecret refuses a map whose history has gone through another rotation than this node's. Numbers cannot show
// that, since whoever has a replaced secret can rotate it in a copy of the cluster as often as he likes.
func (s *Service) checkSecret(sent *site.Map) error {
	own := s.Map()
	ours, theirs := own.Generation(), sent.Generation()
	shared := min(ours.GetInForce(), theirs.GetNumber())
	if shared == 0 || bytes.Equal(ours.Former, theirs.Former) {
		return nil
	}
	have, got := s.config.OpenKeys(ours), s.config.OpenKeys(theirs)
	switch {
	case int(shared) >= len(have):
		return nil // this node is shut out, and has nothing to go by
	case got == nil && theirs.Number < ours.Number:
		return nil // it is from before this node was made
	case int(shared) < len(got) && got[shared] == have[shared]:
		return nil
	case theirs.InForce < shared:
		return errLostSecret
	}
	return errOtherSecret
}

// checkOffer refuses a true map of a later generation from a node of an earlier one, who may have edited it.
func checkOffer(own, offered *site.Map, from *vault.Identity) error {
	g := offered.Generation()
	if from.Key != "" && g.GetNumber() > own.Generation().GetNumber() && keyring.CheckNode(g, from) != nil {
		return errUnadmitted
	}
	return nil
}

// LoggedMap returns the map in a state of cell 0's log, or nil.
func LoggedMap(r rsm.Reader) *site.Map {
	m, _ := logged(r) // Run warns of one that cannot be read
	return m
}
