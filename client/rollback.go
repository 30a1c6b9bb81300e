package client

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// CheckRollback is for a backup that was chosen only by its date, and is to overwrite dest. It fails if that is not the
// backup's own place, and the caller may have meant another of the things that the source has saved, before or since.
// It takes the paths to be restored, if those are not all.
func (c *Client) CheckRollback(ctx context.Context, l *Listing, dest string, paths ...string) (failure error) {
	defer giveKind(&failure)
	return c.checkRollback(ctx, l, choose.Filter{}, dest, paths)
}

// checkRollback passes over what the filter, by which the backup was chosen, has ruled out.
func (c *Client) checkRollback(ctx context.Context, l *Listing, filter choose.Filter, dest string, paths []string) error {
	// The parked ones come first, so that none is missed for being saved meanwhile.
	parked, err := c.listAll(ctx, &api.ListRequest{Source: l.Source, Parked: true})
	if err != nil {
		return err
	}
	all, err := c.listAll(ctx, &api.ListRequest{Source: l.Source})
	if err != nil {
		return err
	}
	others := choose.OtherSeriesAmong(all, parked, l)
	if len(others) == 0 {
		return nil
	}
	own, err := c.detailsOf(ctx, l)
	if err != nil {
		return err
	}
	r := rollback{own: own, dest: dest, toDisk: IsDisk(dest), inPlace: savesWithin(own, dest)}
	isWhole := func(path string) bool {
		return filepath.Clean(path) == "." || filepath.IsAbs(path) && liesIn(dest, path)
	}
	if r.inPlace && len(paths) > 0 && !slices.ContainsFunc(paths, isWhole) {
		r.partly = holdsPartly(own, paths)
		if len(r.partly) == 0 { // a path of another job's is not found
			return nil
		}
	}
	staged, advice := restore.Staged(dest), ""
	resumes := slices.Contains(staged, l.ID) // the files there may be the first try's own
	if len(staged) > 0 {
		advice = "; a restore into this folder is unfinished: name " + staged[0].String() + " to resume that"
	}
	r.replacesAnything = r.toDisk || !resumes && meetsOthersFiles(own, dest)
	var listings []*Listing
	for _, other := range others {
		listings = append(listings, other.Listing)
	}
	c.addDetails(ctx, listings)
	for _, other := range others {
		if !filter.MayMean(other.Listing) || !r.mayMean(other) {
			continue
		}
		what := "other paths"
		if other.Details != nil {
			what = strconv.Quote(other.Details.Top)
		}
		return vault.Errorf(Failed, "the newest backup is of %q, but the source has also saved %s, so nothing was changed: "+
			`give --job or an ID, such as %s for the first or %s for the second, or "saved" in a plan%s`, own.Top, what, l.ID, other.ID, advice)
	}
	return nil
}

// rollback is the restore of a backup over a place.
type rollback struct {
	own    *Details
	dest   string
	toDisk bool
	// inPlace says that the destination holds all that the backup saved. The restore itself judges whether it is the top.
	inPlace bool
	// partly has the chosen folders, if any, of which a backup that is in place holds only some named paths.
	partly []string
	// replacesAnything is false for an empty folder, and for a stream that replaces only a file of its own name.
	replacesAnything bool
}

// mayMean reports whether the destination may be the place of another series. On a rescue system, or in a copy, its
// path says nothing of that.
func (r rollback) mayMean(other choose.OtherSeries) bool {
	details := other.Details
	switch {
	case len(r.partly) > 0:
		return slices.ContainsFunc(r.partly, func(folder string) bool { return r.hasMoreOf(other, folder) })
	case r.inPlace:
		return r.leavesOut(other)
	case other.InTurn:
		return true
	case details != nil && details.Top == r.own.Top:
		return false
	case other.Recent && r.replacesAnything:
		return true
	case details == nil:
		return false
	case r.toDisk:
		return choose.ImageOf(details) != nil
	}
	return slices.ContainsFunc(details.Paths, func(path string) bool {
		return filepath.IsAbs(path) && (liesIn(path, r.dest) || r.replacesAnything && liesIn(r.dest, path))
	})
}

// leavesOut reports whether another series holds more of the destination, and may still be saved.
// One that only came before a backup of that top is taken for the same job, before its paths changed.
func (r rollback) leavesOut(other choose.OtherSeries) bool {
	d := other.Details
	if d == nil || holds(r.own, r.dest) || choose.Covers(r.own, d) {
		return false
	}
	isItsPlace := holds(d, r.dest) || filepath.IsAbs(d.Top) && sameFile(d.Top, r.dest)
	return isItsPlace && (other.InTurn || other.Recent && !sameFile(r.own.Top, r.dest))
}

// hasMoreOf is leavesOut for a folder that the caller has chosen.
func (r rollback) hasMoreOf(other choose.OtherSeries, folder string) bool {
	d := other.Details
	if d == nil || !other.Recent && !other.InTurn {
		return false
	}
	return choose.TakesIn(d, folder) || holds(d, folder) || other.InTurn && slices.ContainsFunc(d.Paths, func(path string) bool {
		return choose.SpelledWithin(path, folder) && !choose.TakesIn(r.own, path)
	})
}

// holdsPartly returns those of a restore's paths that only lead to named ones, as absolute paths.
func holdsPartly(d *Details, paths []string) (folders []string) {
	for _, folder := range paths {
		folder = filepath.Clean(folder)
		// As in api.Layout.Select, any other absolute path starts at the top.
		if !filepath.IsAbs(folder) || !choose.SpelledWithin(folder, d.Top) && !choose.SpelledWithin(d.Top, folder) {
			folder = filepath.Join(d.Top, folder)
		}
		if !choose.TakesIn(d, folder) && slices.ContainsFunc(d.Paths, func(named string) bool { return choose.SpelledWithin(named, folder) }) {
			folders = append(folders, folder)
		}
	}
	return folders
}

// holds reports whether a backup names a folder of this machine, or one above it.
func holds(d *Details, folder string) bool {
	return slices.ContainsFunc(d.Paths, func(path string) bool { return filepath.IsAbs(path) && liesIn(folder, path) })
}

// meetsOthersFiles reports whether a restore to a folder may replace more than an earlier copy of a stream.
func meetsOthersFiles(d *Details, dest string) bool {
	if !choose.IsStream(d) {
		return restore.HoldsFiles(dest)
	}
	found, err := os.Lstat(filepath.Join(dest, d.Top))
	return err == nil && !found.Mode().IsRegular()
}

// savesWithin reports whether a folder of this machine holds all that a backup saved. A stream lies nowhere.
func savesWithin(d *Details, folder string) bool {
	outside := func(path string) bool { return !filepath.IsAbs(path) || !liesIn(path, folder) }
	return len(choose.PlacesOf(d)) > 0 && !slices.ContainsFunc(choose.PlacesOf(d), outside)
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
