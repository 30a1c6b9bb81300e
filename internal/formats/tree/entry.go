// Package tree stores a backup's entries as chunks, and reads them back.
//
// A tree is its entries in path order, cut into leaves where their content says,
// with inner nodes above. It starts with the root folder, every other entry's
// parent is a folder in it, and no path occurs twice: the Builder writes nothing
// else, and the readers refuse anything else.
package tree

import (
	"cmp"
	"context"
	"hash/maphash"
	"io/fs"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Limits of one entry.
const (
	MaxPathBytes  = 64 << 10 // also of a symlink's target
	MaxNameBytes  = 1024     // also of an owner's or an attribute's name
	MaxXattrBytes = 1 << 20  // all names and values together
	MaxXattrs     = 4096
	MaxFileSize   = 1 << 62
)

// Fetch returns the verified plain bytes of chunks, in order. It must be safe
// for concurrent use. The tree package does not change or keep the bytes.
type Fetch func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error)

// Kind is an entry's type. No value may change.
type Kind uint8

// The kinds of entry.
const (
	File Kind = iota + 1
	Dir
	Symlink
	FIFO
	CharDevice
	BlockDevice
)

var kinds = [...]struct {
	name string
	mode fs.FileMode
}{
	{"unknown", fs.ModeIrregular},
	File:        {"file", 0},
	Dir:         {"dir", fs.ModeDir},
	Symlink:     {"symlink", fs.ModeSymlink},
	FIFO:        {"fifo", fs.ModeNamedPipe},
	CharDevice:  {"chardev", fs.ModeDevice | fs.ModeCharDevice},
	BlockDevice: {"blockdev", fs.ModeDevice},
}

func (k Kind) valid() bool { return k >= File && k <= BlockDevice }

func (k Kind) String() string {
	if !k.valid() {
		k = 0
	}
	return kinds[k].name
}

// Entry is one file, folder, link or device.
type Entry struct {
	// Path is raw bytes: names joined by "/". The root folder's is "".
	Path string
	Kind Kind
	// Implied marks a folder that only holds what was backed up, such as a
	// stream's root. Its mode, owner and times are made up.
	Implied bool
	// Torn marks a file that kept changing while it was read.
	Torn bool
	// Linked marks an entry that had several names. Each name is a whole entry,
	// with its own Content. See LinkKey.
	Linked bool
	// Mode is the Unix permission, setuid, setgid and sticky bits (07777).
	Mode        uint32
	UID, GID    uint32
	User, Group string // empty if they had no name
	ModTime     time.Time
	ChangeTime  time.Time
	Inode       uint64
	Device      uint64 // if Linked: the file system that holds Inode

	Size    int64   // of a File, holes included
	Content Content // of a File

	Target       string // of a Symlink
	Major, Minor uint32 // of a device
	// Xattrs are sorted by name. POSIX ACLs are among them, as Linux shows them.
	Xattrs []Xattr
}

// ImpliedFolder returns a folder of which nothing is known.
func ImpliedFolder(path string) *Entry {
	epoch := time.Unix(0, 0)
	return &Entry{Path: path, Kind: Dir, Implied: true, Mode: 0o700, ModTime: epoch, ChangeTime: epoch}
}

// Xattr is an extended attribute. Both parts are raw bytes.
type Xattr struct{ Name, Value string }

// LinkKey is equal for entries that are hard links to each other.
type LinkKey struct {
	Device, Inode uint64
	// An inode may be changed or reused between the reading of two names.
	Kind          Kind
	Size, Changed int64
	version       uint64 // see Version; only where the change time proves nothing
}

// Change times that stand in for an entry's own. No later backup takes such a file as unchanged.
var (
	// LacksAttributes is that of a file or folder which is saved without some of them. Releases up to 0.4.0 gave it to the next kind too.
	LacksAttributes = time.Unix(0, 0)
	// Unproved is that of a file which may have changed while its stamps did not.
	Unproved = time.Unix(0, 1)
	// MountPoint is that of a folder at which the walk entered a mount, and of a mount without files over a named folder or a file.
	MountPoint = time.Unix(0, 2)
)

// Stamped reports whether a file has its own change time.
func (e *Entry) Stamped() bool {
	return !e.ChangeTime.Equal(LacksAttributes) && !e.ChangeTime.Equal(Unproved)
}

var versionSeed = maphash.MakeSeed()

// Version returns a hash, for this process only, of the entry's kind, size, modification time and content.
// It leaves out that of a long file, whose lists of extents differ with where the chunks lie.
func (e *Entry) Version() uint64 {
	var hash maphash.Hash
	hash.SetSeed(versionSeed)
	maphash.WriteComparable(&hash, e.Outline())
	for i := 0; e.Content.Level == 0 && i < len(e.Content.Extents); i++ {
		hashExtent(&hash, &e.Content.Extents[i])
	}
	return hash.Sum64()
}

// Outline is Version without any file's content.
func (e *Entry) Outline() uint64 {
	type outline struct {
		numbers [5]int64
		target  string
	}
	return maphash.Comparable(versionSeed, outline{[...]int64{int64(e.Kind), e.Size, e.ModTime.UnixNano(), int64(e.Major), int64(e.Minor)}, e.Target})
}

func hashExtent(hash *maphash.Hash, extent *Extent) {
	maphash.WriteComparable(hash, extent.ChunkKey())
	maphash.WriteComparable(hash, extent.Length)
}

// ExactLinkKey is LinkKey, but also tells long files without a change time apart by their bytes. It reads their lists of extents.
func (e *Entry) ExactLinkKey(ctx context.Context, fetch Fetch) (LinkKey, bool, error) {
	key, linked := e.LinkKey()
	if !linked || e.Stamped() {
		return key, linked, nil
	}
	var hash maphash.Hash
	hash.SetSeed(versionSeed)
	maphash.WriteComparable(&hash, key.version)
	for extent, err := range e.Content.Chunks(ctx, fetch) {
		if err != nil {
			return key, false, err
		}
		hashExtent(&hash, &extent)
	}
	key.version = hash.Sum64()
	return key, true, nil
}

// LinkKey returns the entry's key, and false if it had only one name.
func (e *Entry) LinkKey() (LinkKey, bool) {
	key := LinkKey{e.Device, e.Inode, e.Kind, e.Size, e.ChangeTime.UnixNano(), 0}
	switch {
	case !e.Linked || e.Stamped():
	case e.Size > MaxUnsplitBytes: // one name may have a chunk whole that another has split
		key.version = e.Outline()
	default:
		key.version = e.Version()
	}
	return key, e.Linked
}

var specialBits = [...]struct {
	unix uint32
	mode fs.FileMode
}{{0o4000, fs.ModeSetuid}, {0o2000, fs.ModeSetgid}, {0o1000, fs.ModeSticky}}

// FileMode returns the entry's kind and mode as package fs has them.
func (e *Entry) FileMode() fs.FileMode {
	mode := fs.FileMode(e.Mode)&fs.ModePerm | kinds[e.Kind].mode
	for _, bit := range specialBits {
		if e.Mode&bit.unix != 0 {
			mode |= bit.mode
		}
	}
	return mode
}

// SetFileMode sets Kind and Mode. Kind is 0 for what a tree cannot hold, such as a socket.
func (e *Entry) SetFileMode(mode fs.FileMode) {
	e.Kind, e.Mode = 0, uint32(mode.Perm())
	for kind := File; kind.valid(); kind++ {
		if kinds[kind].mode == mode.Type() {
			e.Kind = kind
		}
	}
	for _, bit := range specialBits {
		if mode&bit.mode != 0 {
			e.Mode |= bit.unix
		}
	}
}

// Compare orders paths name by name, so that a folder's contents follow it at once.
func Compare(a, b string) int {
	at := sharedPrefix(a, b)
	switch {
	case at == len(a) || at == len(b):
		return cmp.Compare(len(a), len(b))
	case a[at] == '/':
		return -1
	case b[at] == '/':
		return 1
	}
	return cmp.Compare(a[at], b[at])
}

func sharedPrefix(a, b string) (length int) {
	for limit := min(len(a), len(b)); length < limit && a[length] == b[length]; {
		length++
	}
	return length
}

// Within reports whether path is dir or lies under it.
func Within(path, dir string) bool {
	return dir == "" || strings.HasPrefix(path, dir) && (len(path) == len(dir) || path[len(dir)] == '/')
}

// After returns a position for Seek that is past dir, which is not the root,
// and past all that lies under it.
func After(dir string) string { return dir + "\x00" }

// Split returns a path's folder and its last name.
func Split(path string) (dir, name string) {
	at := strings.LastIndexByte(path, '/')
	return path[:max(at, 0)], path[at+1:]
}

// Join returns the path of a name in a folder.
func Join(dir, name string) string {
	if dir == "" {
		return name
	}
	return dir + "/" + name
}

// Absolute returns where an entry lies on its source, given the folder that the tree's root stands for. That has no
// slash at its end, so it is "" for the root of Unix. It is "" above several drives too, whose paths read "/C:/Data".
func Absolute(top, path string) string {
	if path == "" && top != "" {
		return top
	}
	return top + "/" + path
}

// ValidName reports whether name can be one part of a path.
func ValidName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= MaxNameBytes &&
		strings.IndexByte(name, '/') < 0 && strings.IndexByte(name, 0) < 0
}

// ValidPath reports whether path can be an entry's.
func ValidPath(path string) bool {
	if path == "" {
		return true
	}
	for name := range strings.SplitSeq(path, "/") {
		if !ValidName(name) {
			return false
		}
	}
	return len(path) <= MaxPathBytes
}
