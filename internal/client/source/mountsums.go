package source

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A record cannot name any number of mounts, and the next backup may not be able to read this one's tree. So those without a
// path are also summed up, in under a byte each. A group is the XOR of the hashes of the mounts whose keys lie in its range.
// Hashes are independent while they are fewer than their bits. So elimination finds the members among the mounts
// that are there later, whatever has been added, and fails if one is missing.

const (
	groupBytes = 2*4 + sha256.Size
	// A group's range holds this many mounts at first, unless there is no room for so many groups.
	groupMounts = 64
	// maxCandidates leaves a false solution a chance of one in four billion.
	maxCandidates = 8*sha256.Size - 32
	// These bound the folders that have sums of their own.
	maxFolders, maxFolderDepth = 16, 16
)

var errSomeMountGone = errors.New("an earlier backup saved files from many file systems that were mounted under here, and not all are mounted now; " +
	"if they are gone for good, back up once with --allow-empty")

type sum = [sha256.Size]byte

func xor(into *sum, other sum) { subtle.XORBytes(into[:], into[:], other[:]) }

func mountKey(point string) uint32 { return uint32(pointDigest(point) >> 32) }

func mountHash(point string) sum { return sha256.Sum256([]byte("mount " + point)) }

type keyedPoint struct {
	key   uint32
	point string
}

// keyedUnder returns the points in a folder, each once, in the order of their keys.
func keyedUnder(folder string, points []string) (keyed []keyedPoint) {
	for _, point := range points {
		if tree.Within(point, folder) {
			keyed = append(keyed, keyedPoint{mountKey(point), point})
		}
	}
	slices.SortFunc(keyed, func(a, b keyedPoint) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.point, b.point)) })
	return slices.Compact(keyed)
}

// sumUp takes about room bytes. The other mounts that are there will be candidates too, so they count towards a group's size.
func sumUp(members, others []string, room int) (all []*api.MountSums) {
	byFolder, everyMount := byFolders(members, room/2), slices.Concat(members, others)
	for size := groupMounts; ; size += size / 16 {
		taken := 0
		for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
			sums := &api.MountSums{Folder: []byte(folder), Groups: groupsOf(byFolder[folder], keyedUnder(folder, everyMount), size)}
			all, taken = append(all, sums), taken+sums.SizeVT()+pathOverhead
		}
		if taken <= room || size > len(everyMount) {
			return all
		}
		all = nil
	}
}

// byFolders sorts mounts into the deepest folders that are few enough. A missing one is blamed on its folder.
func byFolders(points []string, room int) map[string]map[string]bool {
	deepest := 0
	for _, point := range points {
		deepest = max(deepest, strings.Count(point, "/"))
	}
	for depth := min(deepest, maxFolderDepth); ; depth-- {
		byFolder, taken := map[string]map[string]bool{}, 0
		for _, point := range points {
			folder, _ := tree.Split(point)
			for strings.Count(folder, "/") > depth {
				folder, _ = tree.Split(folder)
			}
			if byFolder[folder] == nil {
				byFolder[folder], taken = map[string]bool{}, taken+len(folder)+groupBytes+3*pathOverhead
			}
			byFolder[folder][point] = true
		}
		if len(byFolder) <= maxFolders && taken <= room || depth == 0 {
			return byFolder
		}
	}
}

func groupsOf(members map[string]bool, all []keyedPoint, size int) (groups []byte) {
	for len(all) > 0 {
		var total sum
		count := 0
		for ; count < len(all) && (count < size || all[count].key == all[count-1].key); count++ {
			if members[all[count].point] {
				xor(&total, mountHash(all[count].point))
			}
		}
		if total != (sum{}) {
			groups = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(groups, all[0].key), all[count-1].key), total[:]...)
		}
		all = all[count:]
	}
	return groups
}

// group is one that is being solved.
type group []byte

func (g group) covers(key uint32) bool {
	return binary.BigEndian.Uint32(g) <= key && key <= binary.BigEndian.Uint32(g[4:])
}

func (g group) among(keyed []keyedPoint) (points []string) {
	first := sort.Search(len(keyed), func(i int) bool { return keyed[i].key >= binary.BigEndian.Uint32(g) })
	for i := first; i < len(keyed) && g.covers(keyed[i].key); i++ {
		points = append(points, keyed[i].point)
	}
	return points
}

// solve returns the members, or nil unless all are among the first candidates.
func (g group) solve(candidates []string) (members []string) {
	// A row is a sum of hashes, and has a bit for each candidate in that sum.
	type row struct{ total, of sum }
	var pivots [8 * sha256.Size]*row
	reduce := func(r *row) (freeBit int) {
		for bit, pivot := range pivots {
			if r.total[bit/8]>>(bit%8)&1 == 0 {
				continue
			} else if pivot == nil {
				return bit
			}
			xor(&r.total, pivot.total)
			xor(&r.of, pivot.of)
		}
		return -1
	}
	candidates = candidates[:min(len(candidates), maxCandidates)]
	for i, point := range candidates {
		r := &row{total: mountHash(point)}
		r.of[i/8] = 1 << (i % 8)
		if bit := reduce(r); bit >= 0 {
			pivots[bit] = r
		}
	}
	wanted := &row{total: sum(g[groupBytes-sha256.Size:])}
	if reduce(wanted) >= 0 {
		return nil
	}
	for i, point := range candidates {
		if wanted.of[i/8]>>(i%8)&1 == 1 {
			members = append(members, point)
		}
	}
	return members
}

// unsolved is a group that the mounts which are there do not explain.
type unsolved struct {
	folder string
	group
	// present are those mounts, and empty the empty folders that the walk has met. A missing mount mostly leaves one.
	present, empty []string
}

// summed is what the last backup's sums have yielded.
type summed struct {
	members  []string
	unsolved []*unsolved
}

func solveSums(all []*api.MountSums, present []string) (s summed) {
	for _, sums := range all {
		keyed := keyedUnder(string(sums.GetFolder()), present)
		for raw := sums.GetGroups(); len(raw) >= groupBytes; raw = raw[groupBytes:] {
			u := &unsolved{folder: string(sums.Folder), group: raw[:groupBytes]}
			u.present = u.among(keyed)
			if members := u.solve(u.present); members != nil {
				s.members = append(s.members, members...)
			} else {
				s.unsolved = append(s.unsolved, u)
			}
		}
	}
	return s
}

func (s *summed) noteEmpty(point string) {
	key := mountKey(point)
	for _, u := range s.unsolved {
		if u.covers(key) && tree.Within(point, u.folder) && len(u.empty) < maxCandidates {
			u.empty = append(u.empty, point)
		}
	}
}

// withSummed adds the sums' members to the expected mounts. Those and the empty folders may solve further groups.
func (r *Review) withSummed(expected []*api.Mount) []*api.Mount {
	s, known := &r.summed, map[string]bool{}
	for _, m := range expected {
		known[string(m.Point)] = true
	}
	keyed := keyedUnder("", slices.Collect(maps.Keys(known)))
	s.unsolved = slices.DeleteFunc(s.unsolved, func(u *unsolved) bool {
		absent := slices.DeleteFunc(u.among(keyed), func(point string) bool { return r.disk.mounts[point] != nil })
		members := u.solve(slices.Concat(absent, u.present, u.empty))
		s.members = append(s.members, members...)
		// A range that has outgrown its sum proves nothing, and the marks in the tree have shown what was in it.
		return members != nil || r.readMarks && len(absent)+len(u.present) > maxCandidates
	})
	for _, point := range s.members {
		if !known[point] {
			known[point], expected = true, append(expected, r.disk.mountAt(point))
		}
	}
	return expected
}

// carried returns the groups that are still unsolved.
func (s *summed) carried() (all []*api.MountSums) {
	for _, u := range s.unsolved {
		if len(all) == 0 || string(all[len(all)-1].Folder) != u.folder {
			all = append(all, &api.MountSums{Folder: []byte(u.folder)})
		}
		all[len(all)-1].Groups = append(all[len(all)-1].Groups, u.group...)
	}
	return all
}
