package source

import (
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A tree that is too large for the census's nodes to stand for the walk's is listed twice. But while a folder keeps its names,
// what the census saw of its files is as good as a second look: both come after the backup began. So the walk recalls that.

const (
	// maxRecalledBytes holds the stamps of well over a million files.
	maxRecalledBytes = 32 << 20
	// recallLife keeps a walk that takes hours from saving what is hours old.
	recallLife = time.Minute
)

// recall holds the stamps of files, from the census until the walk comes to them. A nil one holds none.
type recall struct {
	began   time.Time
	walking atomic.Bool // the census is over

	mu    sync.Mutex
	pages map[pageKey]recalledPage
	bytes int
}

func newRecall() *recall { return &recall{began: time.Now(), pages: map[pageKey]recalledPage{}} }

// pageKey is a run of names, in a folder as it was when they were listed.
type pageKey struct {
	path          string
	device, inode uint64
	changed       int64
	from, of      int
}

type recalledPage struct {
	seen   time.Time
	stamps []byte
}

// keyOf follows the listing of a folder's names. It reports false unless they have stayed as they are since before that, and any later change will show in the key.
func (r *recall) keyOf(l *diskListing) (pageKey, bool) {
	var now Node
	if r == nil || runtime.GOOS == "windows" || l.waypoint || l.hasPlaces || l.skipped || l.handle.lstat(".", &now) != nil {
		return pageKey{}, false
	}
	key := pageKey{path: l.dir, device: now.Device, inode: now.Inode, changed: now.ChangeTime.UnixNano(), of: len(l.names)}
	return key, l.disk.volumeOf(now.Device, l.handle).showsChanges() && Settled(&now.Entry).Before(r.began)
}

func (r *recall) keep(key pageKey, seen time.Time, stamps []byte) {
	const keyBytes = 160
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes += keyBytes + len(stamps); r.bytes <= maxRecalledBytes {
		r.pages[key] = recalledPage{seen, stamps}
	}
}

func (r *recall) take(key pageKey) stampReader {
	r.mu.Lock()
	defer r.mu.Unlock()
	page := r.pages[key]
	if delete(r.pages, key); time.Since(page.seen) > recallLife {
		page.stamps = nil
	}
	return stampReader{rest: page.stamps}
}

// stamps is all that lstat says of a file with one name, but for its device.
type stamps [10]int64

func stampsOf(n *Node) stamps {
	sparse := int64(0)
	if n.Sparse {
		sparse = 1
	}
	return stamps{
		int64(n.Mode), int64(n.UID), int64(n.GID), int64(n.Inode), n.Size, sparse,
		n.ModTime.Unix(), int64(n.ModTime.Nanosecond()), n.ChangeTime.Unix(), int64(n.ChangeTime.Nanosecond()),
	}
}

func (s *stamps) fill(n *Node, device uint64) {
	n.Kind, n.Device, n.links = tree.File, device, 1
	n.Mode, n.UID, n.GID, n.Inode, n.Size, n.Sparse = uint32(s[0]), uint32(s[1]), uint32(s[2]), uint64(s[3]), s[4], s[5] != 0
	n.ModTime, n.ChangeTime = time.Unix(s[6], s[7]), time.Unix(s[8], s[9])
}

// encodeStamps writes for each node 0 if it is no such file. Otherwise it writes which stamps differ from the last file's, and by how much.
func encodeStamps(nodes []Node, device uint64) []byte {
	const usualBytes = 16
	raw, last := make([]byte, 0, usualBytes*len(nodes)), stamps{}
	for i := range nodes {
		n := &nodes[i]
		if n.Kind != tree.File || n.links != 1 || n.Device != device || n.mounted {
			raw = append(raw, 0)
			continue
		}
		now, differing := stampsOf(n), uint64(0)
		for k := range now {
			if now[k] != last[k] {
				differing |= 1 << k
			}
		}
		raw = binary.AppendUvarint(raw, 1+differing)
		for k := range now {
			if now[k] != last[k] {
				raw = binary.AppendVarint(raw, now[k]-last[k])
			}
		}
		last = now
	}
	return raw
}

type stampReader struct {
	rest []byte
	last stamps
}

// next returns the next name's stamps, or nil.
func (r *stampReader) next() *stamps {
	differing, size := binary.Uvarint(r.rest)
	if r.rest = r.rest[size:]; differing == 0 {
		return nil
	}
	for k := range r.last {
		if (differing-1)&(1<<k) != 0 {
			by, size := binary.Varint(r.rest)
			r.last[k], r.rest = r.last[k]+by, r.rest[size:]
		}
	}
	return &r.last
}
