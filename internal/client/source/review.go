package source

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Limits of the parts of an api.Coverage, which goes through the log.
const (
	maxMountBytes   = 10 << 10
	maxExcludeBytes = 24 << 10
	maxLeftOutBytes = 16 << 10
	mountOverhead   = 22
)

// ErrMountGone marks a folder whose files were on a mount that is missing now (R17).
var ErrMountGone = errors.New("an earlier backup saved files from a file system that was mounted here, and it is not mounted now; " +
	"if it is gone for good, back up once with --allow-empty")

// Review follows one walk of a Disk. It finds what the walk has missed without an error,
// and describes all that the backup lacks.
type Review struct {
	disk      *Disk
	leftOut   pathList
	walked    walkLog
	grounds   grounds
	vanished  []string
	missed    []string
	unsettled []string       // see Unsettled
	accounts  []*api.Account // see noteACLs
	inACLs    map[account]bool

	// mounts holds those that the walk was in, by their real paths.
	mounts  map[string]*mountTally
	entered []enteredMount // the innermost last
	marked  []uint64       // see api.Volumes.Mounts

	// See Expect.
	sought                 map[uint64]uint64
	recognized, aboveNamed []*api.Mount
	summed                 summed
	readMarks              bool // see WithMountsAt
	accepts                bool // see AcceptMissing
	carriesOthers          bool // see CarryOthers
}

type mountTally struct {
	identity uint32
	volume   uint64 // see api.Mount
	// files says that it had some; unread, that it may have had; gone, that the last backup alone shows it.
	files, unread, gone bool
}

// is reports whether a mount is the one that an earlier backup recorded.
func (t *mountTally) is(earlier *api.Mount) bool {
	if t.volume != 0 && earlier.Volume != 0 {
		return t.volume == earlier.Volume // its device may have another name, or another disk may have that name
	}
	return t.identity == earlier.Identity
}

// keptMount is one for the next backup to expect.
type keptMount struct {
	identity uint32
	volume   uint64
	inTree   bool // this backup has files from it
}

type enteredMount struct {
	path  string // in the tree
	point string
}

// Review implements Tree.
func (d *Disk) Review() *Review {
	d.committed = map[[16]byte]uint64{}
	named := func(path string) bool { return d.places[path] != nil && d.places[path].named }
	return &Review{disk: d, leftOut: pathList{named: named}, walked: newWalkLog(d.IgnoreInode), mounts: map[string]*mountTally{}, inACLs: map[account]bool{}}
}

// Add takes the walk's nodes in order, as they are saved.
func (r *Review) Add(n *Node) {
	vanished := errors.Is(n.Err, ErrVanished)
	if n.Skipped != "" || n.Err != nil && !vanished {
		if r.leftOut.add(n.Path); r.leftOut.bytes > 2*maxLeftOutBytes {
			r.leftOut.fit(maxLeftOutBytes)
		}
	}
	r.walked.add(n, vanished)
	r.disk.census.meet(n, vanished)
	r.noteACLs(n)
	r.noteMarked(n)

	for len(r.entered) > 0 && !tree.Within(n.Path, r.entered[len(r.entered)-1].path) {
		r.entered = r.entered[:len(r.entered)-1]
	}
	d := r.disk
	if len(r.sought) > 0 && (n.Kind == tree.Dir || n.mounted) {
		r.recognize(d.realPath(n.Path))
	}
	if len(r.summed.unsolved) > 0 && n.Kind == tree.Dir && n.empty && n.mount == 0 {
		r.summed.noteEmpty(d.realPath(n.Path))
	}
	if p := d.places[n.Path]; p != nil && n.Kind == tree.File && (n.Device != p.node.Device || n.Inode != p.node.Inode) {
		d.symlinks.retrace(filepath.ToSlash(d.Locate(n.Path)))
	}
	if p := d.places[n.Path]; p != nil && p.named && !errors.Is(n.Err, ErrMountGone) {
		if point := d.mounts.holding(p.realPath); point != "" {
			r.enter(n, point, mountIdentity(d.mounts[point]))
		}
	} else if n.mount != 0 || errors.Is(n.Err, ErrMountGone) {
		r.enter(n, d.realPath(n.Path), n.mount)
	} else if n.mounted && n.Kind == tree.File {
		point := d.realPath(n.Path)
		r.enter(n, point, mountIdentity(d.mounts[point]))
	}
	if len(r.entered) > 0 && (n.Kind != tree.Dir || n.Err != nil) {
		tally := r.mounts[r.entered[len(r.entered)-1].point]
		tally.files = tally.files || n.Kind != 0 && n.Kind != tree.Dir
		tally.gone = tally.gone || errors.Is(n.Err, ErrMountGone)
		tally.unread = tally.unread || n.Err != nil && !vanished
	}
}

func (r *Review) enter(n *Node, point string, identity uint32) {
	if r.mounts[point] == nil {
		r.mounts[point] = &mountTally{identity: identity, volume: r.disk.lastingMount(n)}
	}
	r.entered = append(r.entered, enteredMount{n.Path, point})
}

// Unsettled follows Finish. If folders changed during every look for moved files, it returns one of them, as its user knows it.
// A file that kept moving may then have been missed, since its listings are the same as those of files that come and go.
func (r *Review) Unsettled() (osPath string, found bool) {
	if len(r.unsettled) == 0 {
		return "", false
	}
	return r.disk.Locate(r.unsettled[0]), true
}

// Finish is called once every file has been read. It tells missed of each file or folder that the backup
// lacks though it was not deleted, and returns a record of about room bytes at most.
// expected is the last backup's mounts.
func (r *Review) Finish(ctx context.Context, expected []*api.Mount, room int, missed func(osPath string, why error)) *api.Coverage {
	d := r.disk
	if expected == nil {
		expected = d.expected
	}
	d.expected = expected
	var late []string
	r.unsettled = r.walked.recheck(ctx, d, func(path string, why error) {
		late = append(late, path)
		missed(d.Locate(path), why)
	})
	for _, path := range d.snapshot.unsentPaths() {
		late = append(late, path)
		missed(d.Locate(path), errNotInSnapshot)
	}

	keep := map[string]keptMount{}
	for point, tally := range r.mounts {
		if tally.files || tally.gone {
			keep[point] = keptMount{tally.identity, tally.volume, tally.files}
		}
	}
	for _, m := range r.withSummed(slices.Concat(expected, r.recognized)) {
		point := string(m.Point)
		paths, now := d.under(point), r.mounts[point]
		_, filtered := d.filtered.Load(point)
		switch {
		case filtered && now != nil && !now.files && !now.unread && now.is(m): // a backup with other patterns may find files on it
		case len(paths) == 0 && now == nil && r.concerns(point): // an edit of the job may let it in again
		case len(paths) == 0 || r.accepts || now != nil && (now.files || !now.unread && now.is(m)):
			continue
		case now != nil && now.unread || now == nil && (d.mounts[point] != nil || len(d.mounts) == 0):
			// It could not be read tonight, which has been said already.
		case d.snapshot != nil && d.mounts[point] == nil && d.machineMounts[point] != nil:
			late = append(late, paths...)
			missed(point, errNotInSnapshot)
		default:
			late = append(late, paths...)
			missed(point, ErrMountGone)
		}
		keep[point] = keptMount{identity: m.Identity, volume: m.Volume}
	}
	r.summed.unsolved = slices.DeleteFunc(r.summed.unsolved, func(u *unsolved) bool {
		return r.accepts && len(d.under(u.folder)) > 0 || !r.concerns(u.folder)
	})
	for _, sums := range r.summed.carried() {
		if paths := d.under(string(sums.Folder)); len(paths) > 0 && len(d.mounts) > 0 {
			late = append(late, paths...)
			missed(cmp.Or(string(sums.Folder), "/"), errSomeMountGone)
		}
	}
	r.leftOut.set(append(r.leftOut.paths, late...))
	slices.Reverse(late)
	r.missed = late
	return r.coverage(keep, room)
}

// Missed returns the paths in the tree of all that Finish has told of, the mounts first.
func (r *Review) Missed() []string { return r.missed }

// LacksMount reports whether a named folder that is empty was on one of the expected mounts, and that is missing.
// Finish then tells of it. This may be called during Add.
func (r *Review) LacksMount(path string, expected []*api.Mount) bool {
	mounts, realPath := r.disk.mounts, r.disk.realPath(path)
	return len(mounts) > 0 && slices.ContainsFunc(slices.Concat(expected, r.aboveNamed), func(m *api.Mount) bool {
		point := string(m.Point)
		if now := mounts[point]; now != nil {
			return point == realPath && mountIdentity(now) != m.Identity
		}
		return slices.ContainsFunc(r.disk.under(point), func(part string) bool { return tree.Within(part, path) })
	})
}

// Switches returns what leaves files out, besides the patterns that Finish has listed in a record.
func (r *Review) Switches(c *api.Coverage) *api.Switches { return r.disk.switches(c) }

func (d *Disk) switches(c *api.Coverage) *api.Switches {
	filter := d.filter
	s := &api.Switches{OneFileSystem: filter.OneFileSystem, ExcludeCaches: filter.ExcludeCaches}
	if c.Partial {
		sum := sha256.Sum256([]byte(strings.Join(filter.Exclude, "\x00")))
		s.UnlistedPatterns = sum[:]
	}
	return s
}

// Filters implements Tree.
func (d *Disk) Filters(room int) *api.Coverage {
	c := &api.Coverage{TopBytes: uint32(len(d.top))}
	d.listPatterns(c, room)
	c.Switches = d.switches(c)
	return c
}

// listPatterns adds the patterns to a record if that then takes at most room bytes, and otherwise marks it as partial.
func (d *Disk) listPatterns(c *api.Coverage, room int) {
	before := c.SizeVT()
	for _, p := range d.patterns.list {
		c.Exclude = append(c.Exclude, []byte(p.text))
	}
	if c.SizeVT() > min(room, before+maxExcludeBytes) {
		c.Exclude, c.Partial = nil, true
	}
}

// Slips is Disk.Slips.
func (r *Review) Slips(tell func(pattern, advice string)) { r.disk.Slips(tell) }

// under returns the tops of the parts of the tree that would lie under a mount at a real path.
func (d *Disk) under(point string) (paths []string) {
	for path, p := range d.places {
		switch {
		case !p.named:
		case tree.Within(p.realPath, point):
			paths = append(paths, path)
		case tree.Within(point, p.realPath) && !d.filter.OneFileSystem:
			below := tree.Join(path, strings.TrimPrefix(point[len(p.realPath):], "/"))
			if scope := (Scope{top: d.top, named: map[string]bool{path: true}, patterns: d.patterns}); !scope.Spares(below, true) && !d.patterns.empties(d.top, below) {
				paths = append(paths, below)
			}
		}
	}
	return paths
}

func (r *Review) coverage(mounts map[string]keptMount, room int) *api.Coverage {
	c := &api.Coverage{TopBytes: uint32(len(r.disk.top)), Rules: currentRules, IgnoredInodes: r.disk.IgnoreInode}
	c.Volumes, c.RoundEnd = r.disk.atTop.CloneVT(), r.grounds.round.End()
	c.SnapshotMount = r.disk.snapshotMount()
	c.Symlinks = r.disk.symlinks.record(room / 2)
	// If there are too many, those that the tree does not show matter most, and then those that hold others.
	rank := map[bool]int{true: 1}
	points := slices.SortedFunc(maps.Keys(mounts), func(a, b string) int {
		return cmp.Or(rank[mounts[a].inTree]-rank[mounts[b].inTree], len(a)-len(b), strings.Compare(a, b))
	})
	left := min((room-c.SizeVT())/2, maxMountBytes)
	for len(points) > 0 && len(points[0])+mountOverhead <= left {
		kept := mounts[points[0]]
		c.Mounts = append(c.Mounts, &api.Mount{Point: []byte(points[0]), Identity: kept.identity, Volume: kept.volume})
		left, points = left-len(points[0])-mountOverhead, points[1:]
	}
	for _, sums := range r.summed.carried() {
		if sums.SizeVT() <= (room-c.SizeVT())*3/4 {
			c.MountSums = append(c.MountSums, sums)
		}
	}
	if len(points) > 0 {
		c.MountSums = append(c.MountSums, sumUp(points, slices.Collect(maps.Keys(r.disk.mounts)), (room-c.SizeVT())/2)...)
	}
	most := max(0, min(maxDigests, (room-c.SizeVT())/digestBytes/2))
	for _, point := range points {
		c.MoreMounts = append(c.MoreMounts, pointDigest(point)|uint64(mounts[point].identity&identityBits))
	}
	if r.carriesOthers {
		c.MoreMounts = append(c.MoreMounts, slices.Sorted(maps.Values(r.sought))...)
	}
	c.MoreMounts = c.MoreMounts[:min(len(c.MoreMounts), most)]
	r.disk.listPatterns(c, room)
	c.StopsAtNamed = len(r.leftOut.paths) > 0 // before its size is taken
	r.leftOut.fit(min(room-c.SizeVT(), maxLeftOutBytes))
	c.StopsAtNamed = c.StopsAtNamed && r.leftOut.named != nil
	for _, path := range r.leftOut.paths {
		c.LeftOut = append(c.LeftOut, []byte(path))
	}
	left = room - c.SizeVT()
	for _, a := range r.accounts {
		if left -= a.SizeVT() + pathOverhead; left >= 0 {
			c.AclAccounts = append(c.AclAccounts, a)
		}
	}
	if len(c.AclAccounts) < len(r.accounts) || len(r.accounts) == maxAccounts { // the room leaves slack for this
		c.AclAccounts = append(c.AclAccounts, &api.Account{Id: api.MoreAccounts})
	}
	c.Grounds = r.grounds.found
	if c.SizeVT() > room { // the next backup then reads every file
		c.Grounds = nil
	}
	c.Volumes.Mounts = r.marked
	if c.SizeVT() > room { // a rollback then deletes in no mount under the top
		c.Volumes.Mounts = nil
	}
	for _, history := range r.grounds.histories {
		if history.Position > 0 || history.RoundLeft > 0 || r.disk.TrustRestarts { // or it would never be used
			c.Histories = append(c.Histories, history)
		}
	}
	if c.SizeVT() > room { // a restart or a new snapshot is then read whole
		c.Histories = nil
	}
	return c
}
