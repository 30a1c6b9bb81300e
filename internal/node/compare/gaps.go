package compare

import (
	"context"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A gap is something that an incomplete backup could not read, and that an earlier backup of its series has. Many a
// machine has an unreadable file every night, so that all of its backups are incomplete. Only gaps tell them apart.
//
// Torn files and a few small ones make no gap. They may differ each night, and no backup would then stand in for
// another. The backup only lacks them, which keeps the last whole copy of each.

// mostGaps bounds what either kind adds to a record.
const mostGaps = 64

// standingTags is how many stand for a crowd of files that stay unread.
const standingTags = 8

// unreadPath is one that a backup has not saved whole.
type unreadPath struct {
	tag uint32
	// path is known only if listed is set.
	path         string
	listed, torn bool
}

// unreadPaths has them by their api.PathDigest.
type unreadPaths map[uint64]unreadPath

// unread returns those of a backup. If an incomplete one does not say, its root stands for them.
func (s *Service) unread(n Newcomer) unreadPaths {
	if !n.Incomplete {
		return nil
	}
	unread, c := unreadPaths{}, n.Manifest.Coverage
	for _, marked := range n.Manifest.Unread {
		digest := marked &^ api.TornBit
		unread[digest] = unreadPath{tag: s.Keys.Gap(n.Source, digest), torn: marked != digest}
	}
	listed := c.GetLeftOut()
	if (c == nil || c.Partial) && len(listed)+len(unread) == 0 {
		listed = [][]byte{nil}
	}
	for _, path := range listed {
		digest := api.PathDigest(string(path))
		unread[digest] = unreadPath{tag: s.Keys.Gap(n.Source, digest), path: string(path), listed: true}
	}
	return unread
}

func (u unreadPaths) tags() (tags policy.Omissions) {
	for _, p := range u {
		tags = append(tags, p.tag)
	}
	return tags
}

// losses sorts the tags of the unread paths that earlier backups have.
type losses struct {
	gaps, lacks, stillTorn, torn, smallFiles policy.Omissions
	// open holds the paths that none has been found to have yet.
	open unreadPaths
}

// lossesAmong returns a new backup's gaps, and the files that it lacks.
func lossesAmong(ctx context.Context, n Newcomer, unread unreadPaths, earlier []*openBackup) (gaps, lacks policy.Omissions, _ error) {
	l := losses{open: maps.Clone(unread)}
	maps.DeleteFunc(l.open, func(_ uint64, p unreadPath) bool { return l.carryOn(p, earlier) })
	for _, b := range earlier {
		if err := l.seekIn(ctx, b, n); err != nil {
			return nil, nil, err
		}
	}
	for _, tags := range []policy.Omissions{l.lacks, l.stillTorn, l.smallFiles, l.torn} {
		slices.Sort(tags)
	}
	if len(l.smallFiles) >= policy.LeastFiles { // many make a gap, which has the tag of one of them
		l.gaps = append(l.gaps, l.smallFiles[0])
	}
	if len(l.lacks) > mostGaps/2 { // so do many that stay unread, which leaves the room to each night's
		l.gaps, l.lacks = append(l.gaps, l.lacks[:standingTags]...), nil
	}
	if lacks = slices.Concat(l.smallFiles, l.torn, l.lacks, l.stillTorn); len(lacks) > mostGaps {
		// So do too many for a record. Once that one is saved whole, the others are sought in the fuller backups again.
		l.gaps, lacks = append(l.gaps, lacks[0]), nil
	}
	slices.Sort(l.gaps)
	for l.gaps = slices.Compact(l.gaps); len(l.gaps) > mostGaps; l.gaps = l.gaps[:len(l.gaps)-1] { // the last tag changes with any of the rest
		l.gaps[mostGaps-1] += l.gaps[len(l.gaps)-1]
	}
	return l.gaps, lacks, nil
}

// carryOn takes over a tag that an earlier backup has, and reports whether one does.
func (l *losses) carryOn(p unreadPath, earlier []*openBackup) bool {
	tag := p.tag
	for _, b := range earlier {
		switch {
		case slices.Contains(b.Gaps, tag):
			l.gaps = append(l.gaps, tag)
		case slices.Contains(b.Lacks, tag) && p.torn:
			l.stillTorn = append(l.stillTorn, tag)
		case slices.Contains(b.Lacks, tag):
			l.lacks = append(l.lacks, tag)
		default:
			continue
		}
		return true
	}
	return false
}

// seekIn looks the listed paths up in an earlier backup. The others can only be where its tree differs from the new one.
func (l *losses) seekIn(ctx context.Context, b *openBackup, n Newcomer) error {
	var listed []string
	for _, p := range l.open {
		if p.listed {
			listed = append(listed, p.path)
		}
	}
	if len(listed) < len(l.open) {
		if err := b.tree.Unshared(ctx, n.Refs.Has, func(e *tree.Entry) error { return l.weigh(b.reader, e.Path) }); err != nil {
			return err
		}
	}
	slices.SortFunc(listed, tree.Compare)
	for _, path := range listed {
		if err := l.weigh(b.reader, path); err != nil {
			return err
		}
	}
	return nil
}

// weigh settles a path that is open, if a tree has a file there or a folder with contents.
func (l *losses) weigh(reader *tree.Reader, path string) error {
	digest := api.PathDigest(path)
	p, isOpen := l.open[digest]
	if !isOpen {
		return nil
	}
	switch entry, err := reader.FirstWorthKeeping(path, p.torn); {
	case entry == nil:
		return err
	case p.torn:
		l.torn = append(l.torn, p.tag)
	case entry.Path == path && entry.Size < policy.LeastBytes:
		l.smallFiles = append(l.smallFiles, p.tag)
	default:
		l.gaps = append(l.gaps, p.tag)
	}
	delete(l.open, digest)
	return nil
}
