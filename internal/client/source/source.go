// Package source reads what is to be backed up: folders on disk, or any tree of files.
//
// A walk visits entries in the order of a backup's tree, and accounts for every
// name that it finds: it is visited, perhaps with an error, or the caller excluded it.
package source

import (
	"errors"
	"io"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ErrVanished marks what was listed in its folder but was gone when its turn came.
var ErrVanished = errors.New("vanished")

// Skip is the error of a file that turns out, as it is read, not to be for a backup.
type Skip string

func (s Skip) Error() string { return string(s) }

// Node is an entry as it was listed. A file's has no content and no extended attributes yet.
type Node struct {
	// Entry.Kind is 0 if there is nothing to save.
	tree.Entry
	// Err says why the entry, or a folder's contents, could not be read.
	Err error
	// XattrErr says why some of its extended attributes are missing.
	XattrErr error
	// Skipped says why the entry, or a folder's contents, are not for a backup.
	Skipped string
	// Busy marks a file that is torn because it was written while its snapshot was taken.
	Busy bool
	// Sparse marks a file that may have holes.
	Sparse bool
	// Unstamped marks a file that may change while its times do not. Opening it sets this.
	Unstamped bool
	// Mappable marks one that may do so even while it is read, by a write through a memory map.
	Mappable bool
	// Deserted marks a folder that the caller named, and that holds nothing, or only an unfinished restore.
	Deserted bool
	// Formatted marks a named folder that holds only an empty LostAndFound besides, as a new volume does.
	Formatted bool
	// ListingBytes is about what a folder's names take in memory while it is walked.
	ListingBytes int

	excluded bool
	weighed  int // the bytes of attributes that the walk has counted for it
	// waypoint marks a folder that is saved only with the named paths under it, if any.
	waypoint bool
	// empty marks a folder that holds nothing; crossing, one that is mounted or is on another device than its parent.
	empty, crossing bool
	mount           uint32 // the identity of the mount that starts at this folder, if any
	anyInode        bool   // its inode number says nothing
	mounted         bool   // something was mounted on it when the backup began
	// displaced marks a file that may be a twin of the last backup's; adrift, one of which the next could not tell that. See grounds.
	displaced, adrift bool
	unproved          bool   // its stamps do not count tonight
	liveDevice        uint64 // if not 0, it is in a snapshot, and is judged on the ground of this device: see mirroredFile
	links             uint64 // how many names it has
	listed            int64  // when a folder's names had been read, in Unix nanoseconds

}

// Tree is a folder and all that is under it. It is safe for concurrent use.
type Tree interface {
	// Root returns the top folder.
	Root() (Node, error)
	// List opens a folder, and may complete its node.
	List(dir *Node) (Listing, error)
	// Open opens a listed file. It may have been replaced since: File.Stat tells.
	Open(file *Node) (File, error)
	// Reopen opens the file that now has the node's path, and brings the node up to date.
	Reopen(file *Node) (File, error)
	// Locate returns a path as its user knows it.
	Locate(path string) string
	// Workers is how many goroutines are worth using to list it, besides the caller's.
	Workers() int
	// Review returns one for the next walk, or nil if the tree cannot change.
	Review() *Review
	// Filters returns what a record of about room bytes would say of the patterns and switches that leave files out, or nil.
	Filters(room int) *api.Coverage
}

// Listing is a folder's names, in order.
type Listing interface {
	Len() int
	// Stat describes the names from an index on, until into is full.
	Stat(from int, into []Node)
	Close()
}

// File is an open regular file.
type File interface {
	io.ReaderAt
	// Data returns the first stretch from offset on that is not a hole, up to size.
	// It is empty, at size, if there is none.
	Data(offset, size int64) (start, end int64, err error)
	// Stat brings a node up to date, extended attributes included.
	Stat(n *Node) error
	// Held follows the last read. It reports false if the file has changed meanwhile in a way that Stat cannot show.
	Held() bool
	Close()
}

// SameVersion reports whether two sightings of a path show the same, unchanged file.
func SameVersion(a, b *tree.Entry) bool { return a.Inode == b.Inode && sameStamps(a, b) }

func sameStamps(a, b *tree.Entry) bool {
	return a.Kind == b.Kind && a.Size == b.Size && a.ModTime.Equal(b.ModTime) && a.ChangeTime.Equal(b.ChangeTime)
}

// EmptySince reports whether a listed folder holds nothing, and has not changed since a time.
func (n *Node) EmptySince(t time.Time) bool { return n.empty && Settled(&n.Entry).Before(t) }

// File systems stamp changes with a coarse clock: the kernel's tick, or whole seconds.
const (
	fineTick   = 20 * time.Millisecond
	coarseTick = 2*time.Second + fineTick
)

// Settled returns the time after which any further change to e shows in its stamps.
func Settled(e *tree.Entry) time.Time {
	if e.ChangeTime.Nanosecond() == 0 {
		return e.ChangeTime.Add(coarseTick)
	}
	return e.ChangeTime.Add(fineTick)
}

// Unsettled returns how long to wait before reading e. It is 0 for stamps from
// a clock so far ahead that waiting is no use.
func Unsettled(e *tree.Entry) time.Duration {
	if wait := time.Until(Settled(e)); wait > 0 && wait <= coarseTick+fineTick {
		return wait
	}
	return 0
}

// ImpliedFolder returns a folder that exists only to hold other entries.
func ImpliedFolder(path string) Node {
	return Node{Entry: *tree.ImpliedFolder(path)}
}
