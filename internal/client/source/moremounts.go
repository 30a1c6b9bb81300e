package source

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A mount for whose path a record has no room is kept as a digest: 48 bits of a hash of the path, then 16 of
// its identity. The next walk finds the path again, among its folders or those that lead to its named paths.
// Those for which even a digest has no room are known by their marks in the tree, and by their sums.

const (
	maxDigests, digestBytes = 2048, 8
	identityBits            = 1<<16 - 1
)

func pointDigest(point string) uint64 {
	sum := sha256.Sum256([]byte(point))
	return binary.BigEndian.Uint64(sum[:]) &^ identityBits
}

// Expect takes the record of the job's last backup for its further mounts, before the walk.
func (r *Review) Expect(last *api.Coverage) {
	d := r.disk
	if last != nil { // an attempt that has no record goes by the one before it
		d.further, d.expected = last.OfMounts(), nil
	}
	r.sought = map[uint64]uint64{}
	r.summed = solveSums(d.further.GetMountSums(), slices.Collect(maps.Keys(d.mounts)))
	for _, digest := range d.further.GetMoreMounts() {
		r.sought[digest&^identityBits] = digest
	}
	for _, p := range d.places {
		for point := p.realPath; p.named && point != ""; point, _ = tree.Split(point) {
			r.recognize(point)
		}
	}
	r.aboveNamed = r.recognized
}

// CarryOthers has Finish record the expected mounts that lie outside the named paths too. Below level 4 the next backup of
// those paths may learn of its mounts only from this one.
func (r *Review) CarryOthers() { r.carriesOthers = true }

// concerns reports whether a mount, or a folder that holds some, is to stay in the record.
func (r *Review) concerns(point string) bool {
	for _, p := range r.disk.places {
		if p.named && (tree.Within(point, p.realPath) || tree.Within(p.realPath, point)) {
			return true
		}
	}
	return r.carriesOthers
}

// AcceptMissing has Finish forget the missing mounts of which it would have told. Those that it leaves out stay expected.
func (r *Review) AcceptMissing() { r.accepts = true }

func (r *Review) recognize(point string) {
	if len(r.sought) == 0 {
		return
	}
	key := pointDigest(point)
	digest, found := r.sought[key]
	if !found {
		return
	}
	delete(r.sought, key)
	m := &api.Mount{Point: []byte(point), Identity: uint32(digest & identityBits)}
	if now := r.disk.mounts[point]; now != nil && mountIdentity(now)&identityBits == m.Identity {
		m.Identity = mountIdentity(now)
	}
	r.recognized = append(r.recognized, m)
}

// WithMountsAt adds to the last backup's mounts those that only its tree shows, at paths under its top. It comes before Finish.
func (r *Review) WithMountsAt(expected []*api.Mount, top string, paths []string) []*api.Mount {
	d, known := r.disk, map[string]bool{}
	if top != d.top || len(paths) == 0 {
		return expected
	}
	for _, path := range paths {
		r.recognize(d.realPath(path)) // its folder may be gone too
	}
	all := slices.Concat(expected, r.recognized)
	for _, m := range all {
		known[string(m.Point)] = true
	}
	for _, path := range paths {
		if point := d.realPath(path); !known[point] {
			all = append(all, d.mountAt(point))
		}
	}
	r.recognized, r.readMarks = nil, true
	return all
}

// mountAt is for a mount whose identity was not recorded.
func (d *Disk) mountAt(point string) *api.Mount {
	m := &api.Mount{Point: []byte(point)}
	if now := d.mounts[point]; now != nil {
		m.Identity = mountIdentity(now)
	}
	return m
}
