package client

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// CheckRollback is for a backup that was chosen only by its date, and is to overwrite dest. It fails if that is not the
// backup's own place, and the caller may have meant another of the things that the source has saved, before or since.
func (c *Client) CheckRollback(ctx context.Context, l *Listing, dest string) error {
	// The parked ones come first, so that none is missed for being saved meanwhile.
	parked, err := c.listAll(ctx, &api.ListRequest{Source: l.Source, Parked: true})
	if err != nil {
		return err
	}
	all, err := c.listAll(ctx, &api.ListRequest{Source: l.Source})
	if all = append(all, parked...); err != nil || len(othersAmong(all, l)) == 0 {
		return err
	}
	own, err := c.detailsOf(ctx, l)
	if err != nil || own.liesIn(dest) { // the restore itself judges a destination that holds all that the backup saved
		return err
	}
	r := rollback{own: own, dest: dest, toDisk: IsDisk(dest)}
	staged, advice := restore.Staged(dest), ""
	resumes := slices.Contains(staged, l.ID) // the files there may be the first try's own
	if len(staged) > 0 {
		advice = "; a restore into this folder is unfinished: name " + staged[0].String() + " to resume that"
	}
	r.replacesAnything = r.toDisk || !own.isStream() && !resumes && restore.HoldsFiles(dest)
	for _, other := range c.othersBeside(ctx, all, l) {
		if !r.mayMean(other) {
			continue
		}
		what := "other paths"
		if other.Details != nil {
			what = strconv.Quote(other.Details.Top)
		}
		return vault.Errorf(Failed, "the newest backup is of %q, but the source has also saved %s, so nothing was changed: "+
			`give an ID, such as %s for the first or %s for the second, or "saved" in a plan%s`, own.Top, what, l.ID, other.ID, advice)
	}
	return nil
}

// rollback is the restore of a backup over another place than its own.
type rollback struct {
	own    *Details
	dest   string
	toDisk bool
	// replacesAnything is false for an empty folder, and for a stream, which replaces only the file of its own name.
	replacesAnything bool
}

// mayMean reports whether the destination may be the place of another series. On a rescue system, or in a copy, its
// path says nothing of that.
func (r rollback) mayMean(other otherSeries) bool {
	details := other.Details
	switch {
	case other.inTurn:
		return true
	case details != nil && details.Top == r.own.Top:
		return false
	case other.recent && r.replacesAnything:
		return true
	case details == nil:
		return false
	case r.toDisk:
		return details.image != nil
	}
	return slices.ContainsFunc(details.Paths, func(path string) bool {
		return filepath.IsAbs(path) && (liesIn(path, r.dest) || r.replacesAnything && liesIn(r.dest, path))
	})
}

func (d *Details) isStream() bool { return d.Top != "" && !strings.ContainsAny(d.Top, `/\`) }

// liesIn reports whether a folder of this machine holds all that a backup saved. A stream lies nowhere.
func (d *Details) liesIn(folder string) bool {
	outside := func(path string) bool { return !filepath.IsAbs(path) || !liesIn(path, folder) }
	return len(d.places) > 0 && !slices.ContainsFunc(d.places, outside)
}

// liesIn reports whether a path of this machine is folder, or lies under it.
func liesIn(path, folder string) bool {
	path, _ = filepath.Abs(path) // without a working folder, a relative path is nowhere
	parent := filepath.Dir(path)
	return path != "" && (sameFile(path, folder) || parent != path && liesIn(parent, folder))
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, _ := os.Stat(b)
	return err == nil && os.SameFile(first, second)
}
