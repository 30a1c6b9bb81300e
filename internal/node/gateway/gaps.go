package gateway

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A gap is something that an incomplete backup could not read, and that an earlier backup of its series has. Many a
// machine has an unreadable file every night, so that all of its backups are incomplete. Only gaps tell them apart.

// mostGaps bounds what they add to a record.
const mostGaps = 64

// unread returns the paths that an incomplete backup has left out. If it does not say, its root stands for them.
func (n newcomer) unread() [][]byte {
	switch c := n.manifest.Coverage; {
	case !n.incomplete:
		return nil
	case c == nil || c.Partial && len(c.LeftOut) == 0:
		return [][]byte{nil}
	default:
		return c.LeftOut
	}
}

// unreadTags returns a tag for each of those.
func (g *Gateway) unreadTags(n newcomer) (tags policy.Omissions) {
	for _, path := range n.unread() {
		tags = append(tags, g.Keys.Gap(n.source, path))
	}
	return tags
}

// gapsAmong returns the tags of those left-out paths that are gaps. A few small files make none: they may differ each
// night, and then no backup would ever expire. Many make one, which has the tag of one of them.
func gapsAmong(paths [][]byte, tags policy.Omissions, earlier []*openBackup) (gaps policy.Omissions, _ error) {
	smallFiles := 0
	for i, tag := range tags {
		isGap := slices.ContainsFunc(earlier, func(b *openBackup) bool { return slices.Contains(b.Gaps, tag) })
		isFile := false
		for at := 0; at < len(earlier) && !isGap && !isFile; at++ {
			var err error
			if isGap, isFile, err = weigh(earlier[at].reader, string(paths[i])); err != nil {
				return nil, err
			}
		}
		if isFile && !isGap {
			smallFiles++
			isGap = smallFiles == policy.LeastFiles
		}
		if isGap && len(gaps) < mostGaps {
			gaps = append(gaps, tag)
		}
	}
	return gaps, nil
}

// weigh reports whether a tree has a large file at a path or a folder with contents, and whether it has any file there.
func weigh(reader *tree.Reader, path string) (much, isFile bool, _ error) {
	for entry, err := range reader.Under(path) {
		switch {
		case vault.KindOf(err) == vault.NotFound:
		case err != nil:
			return false, false, err
		case entry.Path == path && entry.Kind != tree.Dir:
			return entry.Size >= policy.LeastBytes, true, nil
		case entry.Kind != tree.Dir && entry.Path != tree.Join(path, "CACHEDIR.TAG"): // a cache that is skipped keeps its tag
			return true, false, nil
		}
	}
	return false, false, nil
}
