package fetch

import (
	"errors"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

var (
	errAtBoth    = errors.New("both sites")
	errNotAsked  = errors.New("one site, and the other was not asked")
	errMayBeSafe = errors.New("one site, and may be safe at the other, which cannot give it now")
)

// missing is Damaged even where the other site did not answer, so that a reader goes on with the rest.
func (b *Batch) missing(at int) error {
	where := errMayBeSafe
	switch c := b.chunks[at]; {
	case c.second:
		where = errAtBoth
	case !b.reader.Route.Reaches(c.from.Other()) && !api.IsOutOfReach(c.sealed):
		where = errNotAsked
	}
	return vault.Errorf(vault.Damaged, "chunk %d of pack %s is lost or damaged at %w", b.refs[at].Slot, b.refs[at].Pack, where)
}

// Verdict makes Unavailable of an error that calls a chunk Damaged on one site's word, the other being out of reach.
func Verdict(err error) error {
	if errors.Is(err, errMayBeSafe) {
		return vault.Rekind(vault.Unavailable, err)
	}
	return err
}
