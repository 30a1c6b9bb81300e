package source

import (
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// longestWrite is how long after a file's change time the write that set it may still be going on.
// It also allows for a file server whose clock is behind.
const longestWrite = 24 * time.Hour

// volume is what a file system's stamps are worth. The zero value is for one that is not known.
type volume struct {
	changeTime keeping
	local      bool // every writer is a process of this machine
	mapping    mapping
	settable   bool // a program can set a change time, or keep its writes from moving it
	// mounting is an overlay's mount ID, if the kernel has IDs that it never uses again. Nothing else tells that
	// its layers are the same, since their paths may lead elsewhere than when it was mounted.
	mounting uint64
}

// isShare reports whether it is known to be kept by other machines.
func (v volume) isShare() bool { return v.changeTime == kept && !v.local }

type keeping int

const (
	perhapsKept keeping = iota // it may be a copy of another time
	kept
	notKept
)

// A write through a memory map moves a file's times only if it finds the page clean.
// mapping says how a file system's pages can be made clean.
type mapping int

const (
	writtenBack mapping = iota
	overlaid            // its pages belong to a file underneath
	inMemory            // they never are clean
)

// stampsProve reports whether any change to a file that nobody is writing will show in its stamps.
func (v volume) stampsProve(n *Node) bool {
	return !n.Mappable && (v.changeTime == kept || v.changeTime == perhapsKept && n.ChangeTime.After(n.ModTime))
}

// mayBeInWrite reports whether a write to an open file may be under way.
// A write sets the times as it begins, and nothing marks its end.
func (v volume) mayBeInWrite(h handle, n *Node) bool {
	return time.Since(n.ChangeTime) <= longestWrite && (!v.local || h.mayHaveWriter())
}

// mayBeMapped is false for a file in which mayBeInWrite has looked for a writer and found none. A later memory map moves the times
// with its first write to each page, dirty or not. Writing the pages out would cost a request to the disk for each fresh file.
func (v volume) mayBeMapped(n *Node, inWrite bool) bool {
	return inWrite || v.mapping != writtenBack || time.Since(n.ChangeTime) > longestWrite
}

// MayHaveChangedSince allows for a file server whose clock is behind.
func MayHaveChangedSince(e *tree.Entry, t time.Time) bool {
	return e.ChangeTime.Add(longestWrite).After(t)
}

// volumeOf asks each device once, through something that is open on it.
func (d *Disk) volumeOf(device uint64, on handle) volume {
	v, known := d.volumes.Load(device)
	if !known {
		v, _ = d.volumes.LoadOrStore(device, on.volume())
	}
	return v.(volume)
}

// Unchanged reports whether a listed file's stamps show it to be as it was in an earlier backup.
func (n *Node) Unchanged(old *tree.Entry) bool {
	return !n.displaced && !n.unproved && old.Stamped() && sameStamps(old, &n.Entry) && (n.anyInode || old.Inode == n.Inode)
}
