package source

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// maxLooks is how often a name must be listed and yet not found. One that only comes and goes fails a look sooner.
const maxLooks = 8

var errStillListed = errors.New("its folder lists it, but the system says that there is no such file")

// Vanished takes a path that the walk did not find. "No such file" is also what a damaged folder says,
// or a share that cannot spell a name, so it counts as deleted only once Confirm has looked again.
func (r *Review) Vanished(path string) { r.vanished = append(r.vanished, path) }

// Confirm tells of each path that vanished: with nil if it was deleted, and otherwise with why it is missing.
// Call it before Finish.
func (r *Review) Confirm(ctx context.Context, tell func(osPath string, why error)) {
	byFolder, lacking := map[string][]string{}, map[string]error{}
	for _, path := range r.vanished {
		if p := r.disk.places[path]; p != nil && p.named { // its folder is not the backup's to list
			var n Node
			if why := r.stillThere(&n, statNamed(p.osPath, &n)); !errors.Is(why, ErrVanished) {
				lacking[path] = why
			}
		} else {
			dir, name := tree.Split(path)
			byFolder[dir] = append(byFolder[dir], name)
		}
	}
	for dir, names := range byFolder {
		for looks := 1; len(names) > 0 && ctx.Err() == nil; looks++ {
			names = r.look(dir, names, looks == maxLooks, func(name string, why error) { lacking[tree.Join(dir, name)] = why })
		}
	}
	maps.DeleteFunc(lacking, func(_ string, why error) bool { return why == nil })
	for _, path := range r.vanished {
		tell(r.disk.Locate(path), lacking[path])
	}
	r.leftOut.set(slices.AppendSeq(r.leftOut.paths, maps.Keys(lacking)))
}

// look lists a folder again, and returns the names that need another look.
func (r *Review) look(dir string, names []string, last bool, settle func(name string, why error)) (again []string) {
	folder, err := r.disk.reopen(&Node{Entry: tree.Entry{Path: dir, Kind: tree.Dir}})
	var listed []string
	if err == nil {
		defer folder.Close()
		listed, err = folder.names()
	}
	if errors.Is(err, ErrVanished) || errors.Is(err, errReplaced) {
		return nil
	}
	slices.Sort(listed)
	for _, name := range names {
		if _, found := slices.BinarySearch(listed, name); err != nil || !found {
			settle(name, err)
			continue
		}
		var n Node
		switch why := r.stillThere(&n, folder.lstat(name, &n)); {
		case !errors.Is(why, ErrVanished):
			settle(name, why)
		case last:
			settle(name, errStillListed)
		default:
			again = append(again, name)
		}
	}
	return again
}

// stillThere judges a second stat. What has been made anew since the backup began may be left for the next.
func (r *Review) stillThere(n *Node, err error) error {
	if err == nil && Settled(&n.Entry).Before(r.walked.began) {
		return errStillListed
	}
	return err
}
