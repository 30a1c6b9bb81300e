package source

import (
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A rollback believes a symlink in its destination only if the backup has the same one. Any other may have been
// planted, or may be the only route to live files, and nothing tells which. So it must make no difference: the
// rollback is refused if such a link decides whether a path of the backup is restored, or if replacing it would
// expose live files.

// crossing is a symlink on this machine that an exclude passes through. real is what that reaches, if anything.
// Both paths are absolute.
type crossing struct {
	path, target, real string
	// guessed says that a wildcard has led to it, so that the exclude's writer may not know of it.
	guessed bool
	// replaced says that it is the backup's symlink, and that this machine has something else in its place.
	replaced bool
}

// dispute is a crossing that the backup lacks, or has otherwise. It has a place if the rollback may remove it.
type dispute struct {
	crossing
	place, exclude string
	inBackup       bool
}

// disputeOver returns nil for a symlink that is believed. The backup cannot vouch for one outside the destination, so
// that is believed if it was spelled out, or leads to the destination as a whole.
func (d *destination) disputeOver(link crossing, typed string) *dispute {
	places := d.placesOf(link.path)
	if link.replaced || len(places) == 0 && link.guessed && !d.liesIn(resolved(link.path)) {
		return &dispute{crossing: link, exclude: typed}
	}
	for _, place := range places {
		if e := d.saved.lookup(place); e == nil || e.Kind != tree.Symlink || e.Target != link.target {
			return &dispute{link, place, typed, e != nil}
		}
	}
	return nil
}

func (d *destination) firstDispute(links []crossing, typed string) *dispute {
	for _, link := range links {
		if found := d.disputeOver(link, typed); found != nil {
			return found
		}
	}
	return nil
}

// settleDisputes refuses the rollback, or notes the symlinks that it must not delete. believed has the readings that
// rest on no dispute.
func (x *Exclusions) settleDisputes(dest *destination, believed *patternIndex, doubted []meaning) error {
	isLeftOut := func(by *patternIndex, place string, isFolder bool) bool {
		return by.excluded(x.top, x.spell(place), isFolder) != ""
	}
	for _, link := range dest.disputes { // first, since these refusals name the live files to spare
		isSparedAnyway := func(place string) bool { return isLeftOut(believed, place, false) }
		switch {
		case !dest.restoresPartOf(link.place) || isLeftOut(&x.patterns, link.place, false):
		case !link.inBackup:
			x.links[link.place] = true
		case !slices.ContainsFunc(dest.placesOf(link.real), isSparedAnyway):
			return link.refusal(link.real, "drop the exclude")
		}
	}
	for _, r := range doubted {
		p, _ := parsePattern(r.text) // it has been parsed before
		for e := range dest.saved.under(p.start(), true) {
			of, isFolder := subjectsOf(x.top, x.spell(e.Path)), e.Kind == tree.Dir
			if p.matches(&of) && isLeftOut(believed, e.Path, isFolder) != isLeftOut(&x.patterns, e.Path, isFolder) &&
				dest.restoresPartOf(e.Path) {
				return r.dispute.refusal(path.Join(dest.real, e.Path), r.dispute.remedy())
			}
		}
	}
	return nil
}

func (d *dispute) remedy() string {
	if d.replaced {
		return "drop the exclude"
	}
	return "remove that symlink"
}

func (d *dispute) refusal(reached, otherwise string) error {
	return vault.Errorf(vault.Invalid, "nothing was restored, since the exclude %.200q reaches %q "+
		"through the symlink %q, which the backup lacks or has otherwise: "+
		"to spare what it reaches, exclude the real path instead, or else %s",
		d.exclude, reached, d.path, otherwise)
}
