package source

import (
	"bytes"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/buf"
)

// mirroredFile is a file in a snapshot that cannot list its changes. Nothing says when that was taken: it may
// have been in the middle of a write, or before a crash that lost a write's times. So its stamps are saved as proof only if
// the live file has the same stamps and the same bytes, and no writer. They are then as good as those of a backup of the live file.
type mirroredFile struct {
	File
	node    *Node
	live    handle
	differs atomic.Bool
}

// mirror marks the node as Unstamped, now or in Held, unless the live file bears its stamps out.
func (d *Disk) mirror(file File, n *Node) File {
	var now Node // it is looked at first, since a device must not be opened
	if statNamed(d.Locate(n.Path), &now) != nil || !isLiveVersion(&now, n) {
		n.Unstamped = true
		return file
	}
	live, err := openNamed(d.Locate(n.Path), false)
	if err != nil {
		n.Unstamped = true
		return file
	}
	m := &mirroredFile{File: file, node: n, live: live}
	v := d.volumeOf(n.liveDevice, live)
	m.differs.Store(!live.cleanPages(v) || v.mayBeInWrite(live, n))
	return m
}

func isLiveVersion(live, n *Node) bool {
	return live.Device == n.liveDevice && SameVersion(&live.Entry, &n.Entry)
}

func (f *mirroredFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	if n > 0 && !f.differs.Load() {
		other := buf.Take(n)
		defer other.Release()
		length, _ := f.live.ReadAt(other.Bytes[:n], offset) // what is not read differs
		if !bytes.Equal(into[:n], other.Bytes[:length]) {
			f.differs.Store(true)
		}
	}
	return n, err
}

func (f *mirroredFile) Data(offset, size int64) (start, end int64, err error) {
	start, end, err = f.File.Data(offset, size)
	if liveStart, _, err := f.live.Data(offset, size); err != nil || liveStart < start {
		f.differs.Store(true)
	}
	return start, end, err
}

func (f *mirroredFile) Held() bool {
	var now Node
	if f.differs.Load() || f.live.Stat(&now) != nil || !isLiveVersion(&now, f.node) {
		f.node.Unstamped = true
	}
	return f.File.Held()
}

func (f *mirroredFile) Close() {
	f.live.Close()
	f.File.Close()
}
