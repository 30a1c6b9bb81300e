package source

import (
	"bytes"
	"cmp"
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

// Expect takes the last backup's record for its further mounts, before the walk.
func (r *Review) Expect(last *api.Coverage) {
	d := r.disk
	d.further, r.sought = cmp.Or(last.OfMounts(), d.further), map[uint64]uint64{}
	r.summed = solveSums(d.further.GetMountSums(), slices.Collect(maps.Keys(d.mounts)))
	for _, digest := range d.further.GetMoreMounts() {
		r.sought[digest&^identityBits] = digest
	}
	r.recognizeAboveNamed()
}

func (r *Review) recognizeAboveNamed() {
	for _, p := range r.disk.places {
		for point := p.realPath; p.named && point != ""; point, _ = tree.Split(point) {
			r.recognize(point)
		}
	}
	r.aboveNamed = r.recognized
}

// ExpectOwn follows Expect. It takes the mounts that the last backup of the same paths knew of, beyond those that are
// expected anyway. What that backup only carried for other jobs may be out of date.
func (r *Review) ExpectOwn(own *api.Coverage, expected []*api.Mount) {
	r.soughtOwn = map[uint64]uint64{}
	for _, digest := range own.GetMoreMounts() {
		r.soughtOwn[digest&^identityBits] = digest
	}
	for _, m := range slices.Concat(expected, r.recognized) {
		delete(r.soughtOwn, pointDigest(string(m.Point)))
	}
	for _, m := range own.GetMounts() {
		isKnown := func(other *api.Mount) bool { return bytes.Equal(other.Point, m.Point) }
		if len(r.disk.under(string(m.Point))) > 0 && !slices.ContainsFunc(expected, isKnown) {
			r.recognized = append(r.recognized, m)
		}
	}
	r.recognizeAboveNamed()
}

// AcceptMissing has Finish forget the missing mounts of which it would have told. Those of other paths stay expected.
func (r *Review) AcceptMissing() { r.accepts = true }

func (r *Review) recognize(point string) {
	if len(r.sought)+len(r.soughtOwn) == 0 {
		return
	}
	key := pointDigest(point)
	digest, found := r.sought[key]
	if own, isOwn := r.soughtOwn[key]; isOwn && !found {
		digest, found = own, len(r.disk.under(point)) > 0
	}
	if !found {
		return
	}
	delete(r.sought, key)
	delete(r.soughtOwn, key)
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
