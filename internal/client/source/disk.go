package source

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Why something is skipped.
const (
	skippedSpecial = "it is a socket or the like, which cannot be restored"
	skippedMount   = "it is another file system"
	skippedKernel  = "the kernel makes up its contents"
	skippedCache   = "it is tagged as a cache"
	skippedSecret  = "it holds this cluster's master secret"
)

// The Cache Directory Tagging Specification.
const (
	cacheTagName      = "CACHEDIR.TAG"
	cacheTagSignature = "Signature: 8a477f597d28d172789f06886806bc55"
)

// nameOverhead is a string's header, and what its bytes are rounded up by.
const nameOverhead = 24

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
}

// Secrets recognizes files that no backup should hold: first by name, and then by content.
type Secrets interface {
	MayBe(name string) bool
	Is(content io.Reader) bool
}

// Disk is a Tree of files and folders on this machine. Its root is the deepest
// folder that holds all the named paths. Symlinks are followed only on the way to those.
type Disk struct {
	// Secrets, if set before the walk, are left out unless they were named.
	Secrets Secrets

	filter   Filter
	patterns *Patterns
	top      string // the root's absolute path, with "/" between names
	// places holds the named paths and the folders above them, by their paths in the tree.
	places map[string]*place
	owners owners
}

type place struct {
	node     Node
	osPath   string
	named    bool
	handle   handle   // of a named folder, which may then be moved meanwhile
	children []string // the names of the places right under it
}

// OpenDisk checks that all the paths exist. Close the result.
func OpenDisk(paths []string, filter Filter) (_ *Disk, err error) {
	d := &Disk{filter: filter, places: map[string]*place{}}
	if d.patterns, err = ParsePatterns(filter.Exclude); err != nil {
		return nil, err
	}
	if len(paths) == 0 || slices.Contains(paths, "") {
		return nil, vault.Errorf(vault.Invalid, "name the path to back up")
	}
	absolute := make([]string, len(paths))
	for i, path := range paths {
		info, err := os.Stat(path)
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
	}
	return d, nil
}

// absolutePath has "/" between names and none at the end, so the root of Unix is "".
func absolutePath(path string) (string, error) {
	var err error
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
	path, err = filepath.Abs(path)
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
	if d.top == "" && runtime.GOOS == "windows" { // several drives
		return filepath.FromSlash(path + "/")
	}
	return filepath.Clean(filepath.FromSlash(d.top + "/" + path))
}

// Named returns the absolute paths that were named.
func (d *Disk) Named() (paths []string) {
	for _, p := range d.places {
		if p.named {
			paths = append(paths, p.osPath)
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
		return errors.New("it is not a file or a folder: to back up what it yields, give it as standard input with --stdin-name")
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
	p := &place{osPath: d.Locate(path), node: Node{Entry: tree.Entry{Path: path}, waypoint: true}}
	if err := statNamed(p.osPath, &p.node); err != nil {
		return nil, err
	}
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
func (d *Disk) Workers() int { return min(max(runtime.GOMAXPROCS(0), minWorkers), maxWorkers) }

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

// open starts from the nearest named path. If careful, it follows no symlink after that.
func (d *Disk) open(n *Node, careful bool) (handle, error) {
	above := n.Path
	if len(d.places) == 1 {
		above = ""
	}
	for d.places[above] == nil || !d.places[above].named {
		above, _ = tree.Split(above)
	}
	p := d.places[above]
	if p.node.Kind != tree.Dir {
		return openNamed(p.osPath, false)
	}
	return p.handle.open(strings.TrimPrefix(n.Path[len(above):], "/"), n, careful)
}

// Open implements Tree.
func (d *Disk) Open(file *Node) (File, error) {
	h, err := d.open(file, false)
	return h, err
}

// Reopen implements Tree.
func (d *Disk) Reopen(file *Node) (File, error) {
	h, err := d.reopen(file)
	return h, err
}

func (d *Disk) reopen(n *Node) (handle, error) {
	h, err := d.open(n, true)
	if err != nil {
		return h, err
	}
	now := *n
	if err = h.Stat(&now); err == nil && now.Kind != n.Kind {
		err = errReplaced
	}
	if err != nil {
		h.Close()
		return h, err
	}
	*n = now
	d.owners.name(n, nil)
	return h, nil
}

var errReplaced = errors.New("it was replaced by something of another kind during the backup")

// openFolder makes sure that a symlink put in the way does not lead it elsewhere.
func (d *Disk) openFolder(dir *Node) (handle, error) {
	if h, err := d.open(dir, false); err == nil {
		now := *dir
		if h.Stat(&now) == nil && now.Inode == dir.Inode && now.Device == dir.Device {
			dir.Xattrs = now.Xattrs
			return h, nil
		}
		h.Close()
	}
	return d.reopen(dir)
}

// List implements Tree.
func (d *Disk) List(dir *Node) (_ Listing, err error) {
	l := &diskListing{disk: d, dir: dir.Path, device: dir.Device, waypoint: dir.waypoint}
	p := d.places[dir.Path]
	if p != nil {
		l.names, l.hasPlaces = slices.Clone(p.children), true
	}
	if !dir.waypoint {
		if l.handle, err = d.openFolder(dir); err != nil {
			return nil, err
		}
		found, err := l.handle.names()
		if err != nil {
			l.Close()
			return nil, err
		}
		named := p != nil && p.named
		dir.Deserted = named && len(found) == 0
		if d.filter.ExcludeCaches && !named && slices.Contains(found, cacheTagName) && contentIs(l.handle, cacheTagName, isCacheTag) {
			found, dir.Skipped = []string{cacheTagName}, skippedCache
		}
		l.names = append(found, l.names...)
	}
	slices.Sort(l.names)
	l.names = slices.Compact(l.names) // a folder that changes may list a name twice
	for _, name := range l.names {
		dir.ListingBytes += len(name) + nameOverhead
	}
	return l, nil
}

// contentIs reports whether a name in a folder is a regular file that passes the test.
func contentIs(dir handle, name string, test func(io.Reader) bool) bool {
	var n Node
	if dir.lstat(name, &n) != nil || n.Kind != tree.File {
		return false
	}
	file, err := dir.open(name, &n, true)
	if err != nil {
		return false
	}
	defer file.Close()
	return test(io.NewSectionReader(file, 0, n.Size))
}

func isCacheTag(content io.Reader) bool {
	start := make([]byte, len(cacheTagSignature))
	_, _ = io.ReadFull(content, start) // what is not read does not match
	return bytes.Equal(start, []byte(cacheTagSignature))
}

type diskListing struct {
	disk      *Disk
	dir       string
	device    uint64
	waypoint  bool
	hasPlaces bool
	handle    handle // unless waypoint
	names     []string
}

func (l *diskListing) Len() int { return len(l.names) }

func (l *diskListing) Close() {
	if !l.waypoint {
		l.handle.Close()
	}
}

func (l *diskListing) Stat(from int, into []Node) {
	var previous *Node
	for i := range into {
		n, name := &into[i], l.names[from+i]
		n.Path = tree.Join(l.dir, name)
		var p *place
		if l.hasPlaces {
			p = l.disk.places[n.Path]
		}
		if p == nil || !p.named && !l.waypoint {
			l.stat(name, n)
		}
		if p != nil && (n.Kind != tree.Dir || n.excluded) {
			*n = p.node
		}
		if n.Kind != 0 {
			l.disk.owners.name(n, previous)
			previous = n
		}
	}
}

func (l *diskListing) stat(name string, n *Node) {
	d := l.disk
	err := l.handle.lstat(name, n)
	if n.excluded = d.patterns.Match(d.top, n.Path, n.Kind == tree.Dir); n.excluded {
		return
	}
	switch {
	case err != nil:
	case n.Kind == 0:
		n.Skipped = skippedSpecial
	case n.Kind == tree.Dir && n.Device != l.device && d.filter.OneFileSystem:
		n.waypoint, n.Skipped = true, skippedMount
	case n.Kind == tree.Dir && n.Device != l.device && l.handle.madeByKernel(name):
		n.waypoint, n.Skipped = true, skippedKernel
	case n.Kind == tree.File && d.Secrets != nil && d.Secrets.MayBe(name) && contentIs(l.handle, name, d.Secrets.Is):
		n.Kind, n.Size, n.Skipped = 0, 0, skippedSecret
	case n.Kind != tree.Dir && n.Kind != tree.File:
		err = l.handle.describe(name, d.Locate(n.Path), n)
	}
	if err != nil {
		n.Kind, n.Err = 0, err
	}
}
