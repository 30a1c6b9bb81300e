package backup

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// One odd file costs that file only.

// hugeFile is the size past which files count apart. Each kind may add up to just under
// tree.MaxFileSize, so a few sparse files cannot leave the ordinary ones no room in the total.
const hugeFile = 1 << 40

var errTooLarge = errors.New("it is too large: the files of over 1 TiB in a backup may have under 4 EiB together, and so may the rest")

// sizes adds up the ordinary files and the huge ones.
type sizes [2]atomic.Int64

// admit turns a file for whose size there is no room into an error. counted is the size that it was admitted with before.
func (s *sizes) admit(n *source.Node, counted int64) bool {
	sum := func(size int64) *atomic.Int64 {
		if size > hugeFile {
			return &s[1]
		}
		return &s[0]
	}
	sum(counted).Add(-counted)
	for to := sum(n.Size); ; {
		before := to.Load()
		if n.Size >= tree.MaxFileSize-before {
			n.Kind, n.Size, n.Err = 0, 0, errTooLarge
			return false
		}
		if to.CompareAndSwap(before, before+n.Size) {
			return true
		}
	}
}

// attributeBudget bounds the extended attributes that were read with their files, and wait for their turn in the tree.
const attributeBudget = 8 << 20

// holdAttributes drops those of a file that has been read, if too many wait. Their size is not known before.
func (r *run) holdAttributes(f *file) {
	size := int64(tree.XattrBytes(f.xattrs))
	if size > 0 && r.attributes.Add(size) > attributeBudget {
		r.attributes.Add(-size)
		f.xattrs, f.xattrsDropped = nil, true
	}
}

// claimAttributes reads them again if they were dropped.
func (r *run) claimAttributes(n *source.Node, f *file) {
	r.attributes.Add(-int64(tree.XattrBytes(f.xattrs)))
	if !f.xattrsDropped || f.err != nil || f.changed {
		return
	}
	listed := *n
	if f.handle, f.err = r.Tree.Open(&listed); f.err == nil {
		f.compare(n)
		f.handle.Close()
	}
}

// linkedFile is what was saved under the first name of a file that has several.
type linkedFile struct {
	changed int64  // as saved
	own     int64  // as found
	version uint64 // see tree.Entry.Version
	outline uint64
	long    bool
}

// outdated reports whether an earlier name of a file has shown a later change than this one does.
// A folder's names are listed together, so one may have older stamps than another that comes before it in the tree.
func (r *run) outdated(n *source.Node) bool {
	if n.Kind != tree.File || !n.Linked {
		return false
	}
	key, changed := [2]uint64{n.Device, n.Inode}, n.ChangeTime.UnixNano()
	if newest, seen := r.changedLinks[key]; seen && changed <= newest {
		return changed < newest
	}
	if source.MayHaveChangedSince(&n.Entry, r.began) {
		if r.changedLinks == nil {
			r.changedLinks = map[[2]uint64]int64{}
		}
		r.changedLinks[key] = changed
	}
	return false
}

// joinLinks keeps a file's names together. A restore knows them by their change time too, which even a further link moves.
// A name that shows other bytes than the first, because of a change during the backup, is torn.
func (r *run) joinLinks(saved *tree.Entry, n *source.Node) (torn bool) {
	if n.Kind == 0 || !n.Linked {
		return n.Torn
	}
	if r.links == nil {
		r.links = map[[2]uint64]linkedFile{}
	}
	version, outline, long := n.Version(), n.Outline(), n.Content.Level > 0
	key := [2]uint64{n.Device, n.Inode}
	switch first, seen := r.links[key]; {
	case !seen:
		r.links[key] = linkedFile{saved.ChangeTime.UnixNano(), n.ChangeTime.UnixNano(), version, outline, long}
	case !first.long && !long && first.version == version:
		saved.ChangeTime = time.Unix(0, first.changed)
	// A long file's version leaves out its bytes. If its change time differed from the start, it is another file.
	case (first.long || long) && first.outline == outline && (first.own == n.ChangeTime.UnixNano() || source.Settled(&n.Entry).After(r.began)):
		saved.ChangeTime = time.Unix(0, first.changed)
	case n.Mappable && first.own == n.ChangeTime.UnixNano(),
		source.Settled(&n.Entry).After(r.began),
		source.Settled(&tree.Entry{ChangeTime: time.Unix(0, first.own)}).After(r.began):
		saved.Torn = true
	}
	return saved.Torn
}
