package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A manifest lists the paths that are not saved whole, so that policies keep the last backup which has them (R17).
const maxUnread, unreadBytes = 4096, 8

// unreadList has their digests. If there are too many, the folders matter most.
type unreadList struct {
	folders, files []uint64
	more           bool
}

func (l *unreadList) add(n *source.Node, kind NoteKind) {
	list := &l.files
	if n.Kind == tree.Dir {
		list = &l.folders
	}
	switch {
	case kind != Torn && (kind != Unreadable || n.Err == nil):
	case len(*list) == maxUnread:
		l.more = true
	case kind == Torn:
		*list = append(*list, api.PathDigest(n.Path)|api.TornBit)
	default:
		*list = append(*list, api.PathDigest(n.Path))
	}
}

// listUnread comes after finishReview, and takes what room that has left.
func (r *run) listUnread(manifest *api.Manifest) {
	if !r.incomplete() || r.Cluster.Map().Level() < vault.GuardLevel {
		return
	}
	var missed []uint64
	if r.review != nil {
		for _, path := range r.review.Missed() {
			missed = append(missed, api.PathDigest(path))
		}
	}
	listed := map[uint64]bool{}
	for _, path := range manifest.Coverage.GetLeftOut() {
		listed[api.PathDigest(string(path))] = true
	}
	all := slices.DeleteFunc(slices.Concat(missed, r.unread.folders, r.unread.files), func(digest uint64) bool {
		known := listed[digest]
		listed[digest] = true
		return known
	})
	room := min(maxUnread, max(0, coverageBytes-manifest.SizeVT())/unreadBytes)
	manifest.Unread, manifest.MoreUnread = all[:min(len(all), room)], r.unread.more || len(all) > room
}
