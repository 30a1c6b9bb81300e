package source

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A mount for whose path a record has no room is kept as a digest: 48 bits of a hash of the path, then 16 of
// its identity. The next walk finds the path again, among its folders or those that lead to its named paths.

const (
	maxDigests, digestBytes = 2048, 8
	identityBits            = 1<<16 - 1
)

func pointDigest(point string) uint64 {
	sum := sha256.Sum256([]byte(point))
	return binary.BigEndian.Uint64(sum[:]) &^ identityBits
}

// Expect takes the digests of the last backup's further mounts, before the walk.
func (r *Review) Expect(digests []uint64) {
	d := r.disk
	if digests == nil {
		digests = d.digests
	}
	d.digests, r.sought = digests, map[uint64]uint64{}
	for _, digest := range digests {
		r.sought[digest&^identityBits] = digest
	}
	for _, p := range d.places {
		for point := p.realPath; p.named && point != ""; point, _ = tree.Split(point) {
			r.recognize(point)
		}
	}
	r.aboveNamed = r.recognized
}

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

// Unrecorded returns how many mounts Finish had no room for.
func (r *Review) Unrecorded() int { return r.unrecorded }

// isElsewhere reports whether a mount lies neither above nor under any named path.
func (d *Disk) isElsewhere(point string) bool {
	for _, p := range d.places {
		if p.named && (tree.Within(p.realPath, point) || tree.Within(point, p.realPath)) {
			return false
		}
	}
	return true
}
