package source

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A tree is hectic if a further folder changes at least this often. A file may then leave each before it is found there.
const hecticGap = 10 * time.Millisecond

// search seeks what a walk has missed.
type search struct {
	*walkLog
	ctx    context.Context
	disk   *Disk
	missed func(path string, why error)
	told   map[string]bool
}

// recheck looks again at each folder, and searches those that have changed for what was missed.
// A file can elude a search as it did the walk, so the looks go on until one finds no change, up to maxLooks.
// If the tree is at rest in none of them, the folders that were restless in the last are named.
// Otherwise a last look follows the renames. Unless a look found no change, it returns the folders that changed in the last.
func (l *walkLog) recheck(ctx context.Context, d *Disk, missed func(path string, why error)) (unsettled []string) {
	l.leftBy = map[zone]time.Time{}
	began := time.Now()
	changed := l.findChanged(ctx, d, true, missed, func(string) {}) // nothing can be judged until leftBy is whole
	if len(changed) == 0 {
		return nil
	}
	slices.Sort(l.met)
	l.isLikeUnmet = d.census.unmet(d)
	s := &search{l, ctx, d, missed, map[string]bool{}}
	restless, rested := s.together(changed), false
	for range maxLooks - 1 {
		time.Sleep(time.Until(began.Add(fineTick))) // until then, a change may leave a folder's time as it was
		earlier, earlierBegan := changed, began
		began = time.Now()
		// A file that keeps moving is gone from a folder by the end of the look, so each is searched at once too.
		changed = l.findChanged(ctx, d, false, missed, func(path string) { s.folder(path) })
		losing, stirred := s.newFolders()
		if len(changed) == 0 && !stirred {
			return nil
		}
		further := without(changed, earlier)
		hectic := time.Duration(len(further))*hecticGap > time.Since(earlierBegan)
		if restless = s.together(changed); hectic && len(restless) == 0 {
			restless = further
		}
		restless = append(restless, losing...)
		rested = rested || len(restless) == 0
	}
	for i := 0; !rested && i < len(restless); i++ {
		missed(restless[i], errRestless)
	}
	if rested {
		for _, path := range s.followRenames(changed) {
			missed(path, errRestless)
		}
	}
	if len(changed) == 0 { // only folders that the walk never met have changed
		return []string{""}
	}
	return changed
}

func (l *walkLog) enter(folder *Node) {
	l.entered[folder.Path] = folder.ChangeTime
	if Unsettled(&folder.Entry) > 0 {
		l.entered[folder.Path] = time.Time{}
	}
}

// newFolders searches again those that the walk never met, if they have changed. It returns those that have lost a name meanwhile.
// One that only gains names is being filled, and hides nothing.
func (s *search) newFolders() (losing []string, anyChanged bool) {
	for _, path := range slices.Sorted(maps.Keys(s.entered)) {
		n := Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}
		if s.ctx.Err() != nil || s.isTold(path) || s.disk.restat(&n) != nil || n.ChangeTime.Equal(s.entered[path]) {
			continue
		}
		s.enter(&n)
		anyChanged = true
		before, whole := s.namesIn(path), s.folder(path)
		if !whole || len(without(before, s.namesIn(path))) > 0 {
			losing = append(losing, path)
		}
	}
	return losing, anyChanged
}

func without(all, some []string) []string {
	some = slices.Sorted(slices.Values(some))
	return slices.DeleteFunc(slices.Clone(all), func(one string) bool {
		_, found := slices.BinarySearch(some, one)
		return found
	})
}

func (s *search) namesIn(path string) []string {
	folder, err := s.disk.reopen(&Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}})
	if err != nil {
		return nil
	}
	defer folder.Close()
	names, _ := folder.names() // the search cannot list it either
	return names
}

// together searches some folders, and returns those that have changed meanwhile.
func (s *search) together(paths []string) (restless []string) {
	before, whole := make([]folderState, len(paths)), make([]bool, len(paths))
	for i, path := range paths {
		before[i] = s.stateOf(path, false)
	}
	for i, path := range paths {
		whole[i] = s.folder(path)
	}
	for i, path := range paths {
		if !whole[i] && before[i].withNames || s.stateOf(path, before[i].withNames) != before[i] {
			restless = append(restless, path)
		}
	}
	return restless
}

// folder searches one, and reports whether all that it listed was still there.
func (s *search) folder(path string) (whole bool) {
	whole = true
	s.disk.anyListed(s.ctx, &Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}, func(in handle, n *Node) bool {
		whole = whole && !errors.Is(n.Err, ErrVanished)
		if n.isToSave() && s.disk.places[n.Path] == nil && !s.isTold(n.Path) && s.wasMissed(s.ctx, s.disk, in, n, time.Time{}) {
			s.told[n.Path] = true
			s.missed(n.Path, errMoved)
		}
		return false
	})
	return whole
}

// isTold reports whether a path, or a folder above it, has been named.
func (s *search) isTold(path string) bool {
	for path != "" && !s.told[path] {
		path, _ = tree.Split(path)
	}
	return s.told[path]
}

// folderState is zero for a folder that has gone.
type folderState struct {
	changed int64
	// withNames says that its time was too recent to show the next change, so that its names are summed too.
	withNames bool
	names     uint64
}

func (s *search) stateOf(path string, withNames bool) (state folderState) {
	n := Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}
	if s.disk.restat(&n) != nil {
		return state
	}
	state.changed, state.withNames = n.ChangeTime.UnixNano(), withNames || Unsettled(&n.Entry) > 0
	if !state.withNames {
		return state
	}
	for _, name := range s.namesIn(path) {
		state.names += maphash.String(s.seed, name)
	}
	return state
}
