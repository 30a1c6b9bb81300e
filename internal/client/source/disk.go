package source

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/cores"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Why something is skipped.
const (
	skippedSpecial = "it is a socket or the like, which cannot be restored"
	SkippedMount   = "it is another file system"
	skippedKernel  = "the kernel makes up its contents"
	skippedBackups = "it is a mount of Lockvault's own backups, or lies over one"
	SkippedCache   = "it is tagged as a cache"
	skippedSecret  = "it holds a credential, a token, key shards or the master secret of this cluster"
	skippedRestore = "it belongs to a restore that has not finished"
	skippedLink    = "it is a link on the way to a named path, so it is saved as a folder that holds only that"
	skippedNode    = "it is the data folder of one of this cluster's nodes"
)

// A longer path may be too long for the system, and is opened name by name.
const maxDirectPath = 1000

// Listing waits for the disk more than for a core.
const minWorkers, maxWorkers = 4, 16

// Filter says what to leave out. It never applies to a path that was named.
type Filter struct {
	// Exclude holds patterns. See Patterns.
	Exclude []string
	// OneFileSystem saves mount points as empty folders.
	OneFileSystem bool
	// ExcludeCaches saves only the tag of a folder that has a CACHEDIR.TAG.
	ExcludeCaches bool
	// Excluded, if set, is told the absolute path of each file or folder that Exclude leaves out.
	// It may be told more than once, and by several goroutines at a time.
	Excluded func(path string) `json:"-"`
}

// Secrets recognizes files that no backup should hold by their content.
type Secrets interface {
	// MayBe is asked of every file that is read, with its first bytes. Is follows only if it may be.
	MayBe(start []byte, size int64) bool
	Is(content io.Reader) bool
	// A node's data folder has a file called TagName, for which IsTag holds.
	TagName() string
	IsTag(content io.Reader) bool
}

// Disk is a Tree of files and folders on this machine. Its root is the deepest
// folder that holds all the named paths. Symlinks are followed only on the way to those.
type Disk struct {
	// Secrets, if set before the walk, are left out, but for files that were named.
	Secrets Secrets
	// IgnoreInode, if set before the walk, lets a file with a new inode number count as unchanged.
	IgnoreInode bool
	// TrustShareTimes, if set before the walk, lets a file count as unchanged on the word of a file server,
	// or of any file system that is not known to be local. Such files are still read in turn: see Round.
	// It gains reading a thirtieth of a share. It is off, since a server can show the same times for other bytes.
	// Turn it on when a share is too large to read each night. See journal/bugs/N13-unproved-files-were-not-read.md.
	TrustShareTimes bool
	// TrustRestarts, if set before the walk, lets a file count as unchanged across a restart by its stamps alone.
	// See client.BackupOptions for why it is off.
	TrustRestarts bool

	filter   Filter
	patterns *Patterns
	top      string // the root's absolute path, with "/" between names
	// places holds the named paths and the folders above them, by their paths in the tree.
	places map[string]*place
	owners owners
	// These belong to the walk's review, once the disk is open.
	symlinks symlinks
	census   census
	recall   atomic.Pointer[recall] // nil but during a large tree's census and the walk after it

	snapshot *standIn // nil unless one is read in place of the named path

	machineMounts mounts              // when the backup began
	mounts        mounts              // the same, but see standIn.view
	everyMount    mounts              // with those that are bound on themselves, which no rename crosses either
	mountParents  map[string]bool     // the real paths of the folders that have mount points in them
	ownDevices    sync.Map            // see boundLate
	filtered      sync.Map            // the points of the mounts on which a pattern has matched something
	atTop         *api.Volumes        // when the backup began
	expected      []*api.Mount        // kept for a further attempt, which may have no parent
	further       *api.Coverage       // likewise
	volumes       sync.Map            // by device
	boot, sight   string              // see groundOf
	committed     map[[16]byte]uint64 // by btrfs file system: see btrfs.Commit
}

type place struct {
	node     Node
	osPath   string // where it is read
	realPath string // like Disk.top, without symlinks
	named    bool
	handle   handle   // of a named folder, which may then be moved meanwhile
	children []string // the names of the places right under it
}

// OpenDisk checks that all the paths exist. Close the result.
func OpenDisk(paths []string, filter Filter) (*Disk, error) { return openDisk(paths, filter, nil) }

func openDisk(paths []string, filter Filter, snapshot *standIn) (_ *Disk, err error) {
	d := &Disk{filter: filter, snapshot: snapshot, places: map[string]*place{}, boot: thisBoot(), sight: thisSight()}
	if d.patterns, err = ParsePatterns(filter.Exclude); err != nil {
		return nil, err
	}
	if len(paths) == 0 || slices.Contains(paths, "") {
		return nil, vault.Errorf(vault.Invalid, "name the path to back up")
	}
	absolute := make([]string, len(paths))
	for i, path := range paths {
		read := path
		if snapshot != nil {
			read = snapshot.osPath
		}
		info, err := os.Stat(read)
		if err == nil {
			absolute[i], err = absolutePath(path)
		}
		if err != nil {
			return nil, pathError(path, err)
		}
		folder := absolute[i]
		if !info.IsDir() {
			folder, _ = tree.Split(folder)
		}
		if i == 0 {
			d.top = folder
		}
		for !tree.Within(folder, d.top) {
			d.top, _ = tree.Split(d.top)
		}
	}
	for i, path := range absolute {
		if err := d.name(strings.TrimPrefix(path[len(d.top):], "/")); err != nil {
			d.Close()
			return nil, pathError(paths[i], err)
		}
		d.symlinks.trace(path, true)
	}
	if d.spansDrives() {
		d.patterns.spanDrives()
	}
	d.patterns.watch(d.top, d.places[""].realPath)
	table := mountTable() // after opening, which may have had something mounted
	d.machineMounts = visibleMounts(table)
	d.mounts, d.everyMount, d.mountParents = snapshot.view(d.machineMounts), snapshot.view(everyMount(table)), map[string]bool{}
	for point := range d.mounts {
		above, _ := tree.Split(point)
		d.mountParents[above] = true
	}
	d.atTop = d.topVolumes()
	for _, p := range d.places {
		p.node.mounted = p.node.Kind == tree.File && d.mounts[p.realPath] != nil
	}
	return d, nil
}

// absolutePath has "/" between names and none at the end, so the root of Unix is "".
func absolutePath(path string) (string, error) {
	var err error
	if runtime.GOOS == "windows" {
		path = plainWindowsPath(path)
	}
	if slices.Contains(strings.Split(filepath.ToSlash(path), "/"), "..") {
		// What ".." means depends on the symlinks before it, the working folder's too.
		if !filepath.IsAbs(path) && runtime.GOOS != "windows" {
			var here string
			if here, err = os.Getwd(); err != nil {
				return "", err
			}
			path = here + "/" + path
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return "", err
		}
	}
	if path, err = filepath.Abs(path); runtime.GOOS == "windows" {
		// It is spelled as the disk has it, or c:\data and C:\Data would be two series.
		if spelled, _ := evalLinks(path); strings.EqualFold(spelled, path) {
			path = spelled
		}
	}
	return strings.TrimSuffix(filepath.ToSlash(path), "/"), err
}

func pathError(path string, err error) error {
	if inner, ok := errors.AsType[*fs.PathError](err); ok {
		err = inner.Err
	}
	kind := vault.Failed
	if errors.Is(err, fs.ErrNotExist) {
		kind = vault.NotFound
	}
	return vault.Errorf(kind, "cannot back up %s: %v", path, err)
}

// Locate returns where a path of the tree is on this machine.
func (d *Disk) Locate(path string) string {
	if d.spansDrives() {
		return filepath.FromSlash(path + "/")
	}
	return filepath.Clean(filepath.FromSlash(d.top + "/" + path))
}

func (d *Disk) spansDrives() bool { return d.top == "" && runtime.GOOS == "windows" }

// Named returns the absolute paths that were named.
func (d *Disk) Named() (paths []string) {
	for path, p := range d.places {
		if p.named {
			paths = append(paths, d.Locate(path))
		}
	}
	slices.Sort(paths)
	return paths
}

func (d *Disk) name(path string) error {
	p, err := d.place(path)
	if err != nil || p.named {
		return err
	}
	if p.node.Kind != tree.File && p.node.Kind != tree.Dir {
		// Whoever names a disk or a pipe means its contents. Saving only its name would pass for that (R17).
		return errors.New("it is not a file or a folder: to back up what it yields, use --image, or give it as standard input with --stdin-name")
	}
	if p.node.Kind == tree.Dir {
		if p.handle, err = openNamed(p.osPath, true); err != nil {
			return err
		}
	}
	p.named, p.node.waypoint, p.node.Implied = true, false, false
	return nil
}

func (d *Disk) place(path string) (*place, error) {
	if p := d.places[path]; p != nil {
		return p, nil
	}
	p := &place{osPath: d.readAt(path), node: Node{Entry: tree.Entry{Path: path}, waypoint: true}}
	if err := statNamed(p.osPath, &p.node); err != nil {
		return nil, err
	}
	resolved, _ := filepath.EvalSymlinks(d.Locate(path)) // Windows cannot resolve some volumes
	p.realPath = strings.TrimSuffix(filepath.ToSlash(cmp.Or(resolved, d.Locate(path))), "/")
	d.owners.name(&p.node, nil)
	p.node.Implied = path == ""
	if dir, name := tree.Split(path); path != "" {
		parent, err := d.place(dir)
		if err != nil {
			return nil, err
		}
		parent.children = append(parent.children, name)
	}
	d.places[path] = p
	return p, nil
}

// Close lets go of the named folders.
func (d *Disk) Close() {
	for _, p := range d.places {
		if p.named && p.node.Kind == tree.Dir {
			p.handle.Close()
		}
	}
}

// Workers implements Tree.
func (d *Disk) Workers() int { return min(max(cores.Count(), minWorkers), maxWorkers) }

// Root implements Tree.
func (d *Disk) Root() (Node, error) {
	if root := d.places[""]; root.named {
		return root.node, nil
	}
	// Not its own stamps: they change with things that are not backed up.
	root := ImpliedFolder("")
	root.waypoint = true
	return root, nil
}

// nearestNamed returns the named place that holds a path, and the rest of the way.
func (d *Disk) nearestNamed(path string) (p *place, below string) {
	above := path
	if len(d.places) == 1 {
		above = ""
	}
	for d.places[above] == nil || !d.places[above].named {
		above, _ = tree.Split(above)
	}
	return d.places[above], strings.TrimPrefix(path[len(above):], "/")
}

// open starts from the nearest named path. If careful, it follows no symlink after that.
func (d *Disk) open(n *Node, careful bool) (handle, error) {
	p, below := d.nearestNamed(n.Path)
	if p.node.Kind != tree.Dir {
		return openNamed(p.osPath, false)
	}
	return p.handle.open(below, n, careful)
}

func (d *Disk) reopen(n *Node) (handle, error) {
	h, err := d.open(n, true)
	if err != nil {
		if d.unmounted(n.Path) {
			err = errUnmounted
		}
		return h, err
	}
	now := *n
	switch err = h.Stat(&now); {
	case err != nil:
	case (now.Device != n.Device || now.Inode != n.Inode) && d.unmounted(n.Path):
		err = errUnmounted
	case now.Kind != n.Kind:
		err = errReplaced
	}
	if err != nil {
		h.Close()
		return h, err
	}
	now.adrift = n.adrift || now.Device != n.Device || now.Inode != n.Inode && d.places[n.Path] != nil
	*n = now
	d.owners.name(n, nil)
	return h, nil
}

var errReplaced = errors.New("it was replaced by something of another kind during the backup")
