package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A manifest lists the paths that are not saved whole, so that policies keep the last backup which has them (R17).
// If there are too many, those that the parent has come first, and then the folders. The nodes cannot tell a path
// that is not listed from a deleted one, so the manifest also says whether the parent has any of the rest.
const maxUnread, unreadBytes = 4096, 8

type unreadPath struct {
	path         string
	folder, torn bool
}

func (p unreadPath) digest() uint64 {
	if p.torn {
		return api.PathDigest(p.path) | api.TornBit
	}
	return api.PathDigest(p.path)
}

// unreadList collects those paths. It looks them up in the parent only once there are too many.
type unreadList struct {
	// parentRoot is as in the parent's manifest.
	parentRoot []byte
	unsorted   []unreadPath
	// inParent, folders and files hold the digests of those that have been looked up.
	inParent, folders, files []uint64
	// more says that one of those three has overflowed, and moreInParent that the first has.
	more, moreInParent bool
}

// noteUnread adds a node to the list, if its note says that it is not saved whole.
func (r *run) noteUnread(n *source.Node, kind NoteKind) {
	if kind != Torn && (kind != Unreadable || n.Err == nil) {
		return
	}
	r.unread.unsorted = append(r.unread.unsorted, unreadPath{path: n.Path, folder: n.Kind == tree.Dir, torn: kind == Torn})
	if len(r.unread.unsorted) > maxUnread {
		r.sortUnread()
	}
}

func (r *run) sortUnread() {
	l, parentHas := &r.unread, func(unreadPath) bool { return false }
	if root, err := vault.ParsePointer(l.parentRoot); err == nil {
		reader := tree.NewReader(r.ctx, root, r.parent.fetch)
		parentHas = func(p unreadPath) bool {
			entry, err := reader.FirstWorthKeeping(p.path, p.torn)
			return entry != nil || err != nil
		}
	}
	for _, p := range l.unsorted {
		list := &l.files
		if parentHas(p) {
			list = &l.inParent
		} else if p.folder {
			list = &l.folders
		}
		if len(*list) < maxUnread {
			*list = append(*list, p.digest())
		} else {
			l.more, l.moreInParent = true, l.moreInParent || list == &l.inParent
		}
	}
	l.unsorted = nil
}

// listUnread comes after finishReview, and takes what room that has left.
func (r *run) listUnread(manifest *api.Manifest) {
	level := r.Cluster.Map().Level()
	if !r.incomplete() || level < vault.GuardLevel {
		return
	}
	var missed []uint64
	if r.review != nil {
		for _, path := range r.review.Missed() {
			missed = append(missed, api.PathDigest(path))
		}
	}
	l, room := &r.unread, min(maxUnread, max(0, coverageBytes-manifest.SizeVT())/unreadBytes)
	if len(missed)+len(l.inParent)+len(l.folders)+len(l.files)+len(l.unsorted) > room {
		r.sortUnread()
	}
	for _, p := range l.unsorted { // there is room for all, so their order does not matter
		l.files = append(l.files, p.digest())
	}
	listed := map[uint64]bool{}
	for _, path := range manifest.Coverage.GetLeftOut() {
		listed[api.PathDigest(string(path))] = true
	}
	isListed := func(digest uint64) bool {
		known := listed[digest]
		listed[digest] = true
		return known
	}
	first := slices.DeleteFunc(slices.Concat(missed, l.inParent), isListed)
	all := slices.Concat(first, slices.DeleteFunc(slices.Concat(l.folders, l.files), isListed))
	manifest.Unread, manifest.MoreUnread = all[:min(len(all), room)], l.more || len(all) > room
	if manifest.MoreUnread && !l.moreInParent && len(first) <= room && level >= vault.LineLevel {
		manifest.UnlistedAbsentFrom = r.parent.id
	}
}
