package keys

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxPatternTags bounds what a backup's patterns add to its record.
const maxPatternTags = 32

// Filters returns a tag for each pattern and switch by which a backup leaves files out. Like a series, they ignore the run's own date.
func (s *Service) Filters(source string, manifest *api.Manifest, now time.Time) (tags policy.Omissions) {
	c := manifest.Coverage
	if c == nil || manifest.IsStream() {
		return nil
	}
	tagOf := func(kind string, text []byte) uint32 {
		return s.seriesTag(source, slices.Concat([]byte("\x00"+kind), policy.SeriesName([][]byte{text}, now, startOf(manifest))))
	}
	patterns := c.Exclude
	if slices.ContainsFunc(patterns, func(p []byte) bool { return bytes.HasPrefix(p, []byte("!")) }) {
		patterns = [][]byte{bytes.Join(patterns, []byte("\n"))} // each one's meaning then depends on the others
	}
	for _, pattern := range patterns {
		tags = append(tags, tagOf("pattern", pattern))
	}
	slices.Sort(tags)
	if tags = slices.Compact(tags); len(tags) > maxPatternTags {
		sums := make(policy.Omissions, maxPatternTags)
		for _, tag := range tags {
			sums[tag%maxPatternTags] += tag
		}
		tags = sums
	}
	if c.Switches.GetOneFileSystem() {
		tags = append(tags, tagOf("one-file-system", nil))
	}
	if c.Switches.GetExcludeCaches() {
		tags = append(tags, tagOf("exclude-caches", nil))
	}
	if c.Partial {
		tags = append(tags, tagOf("unlisted", c.Switches.GetUnlistedPatterns()))
	}
	return tags
}

// Gap returns the tag of a path that a backup could not read whole, given its api.PathDigest.
func (s *Service) Gap(source string, digest uint64) uint32 {
	return s.seriesTag(source, binary.BigEndian.AppendUint64([]byte("\x00gap"), digest))
}
