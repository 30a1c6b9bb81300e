package source

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A file's stamps tell it only from the others on its volume, and stay as they are when a rename, a symlink or a mount
// above it puts a twin at its path. So they count only on the ground on which the last backup found them: on the same
// volume and, where inode numbers prove nothing, under folders that cannot have been exchanged since.
//
// A crash can keep a write and lose the times that it set, so a volume is a new ground each time it is loaded.
// So it is to a process that is shown other attributes.

// maxGrounds bounds api.Coverage.Grounds. Files on further ones are read each time.
const maxGrounds = 2048

// grounds follows a walk. A ground is recorded for the top, and wherever it differs from that of the folder above.
type grounds struct {
	earlier map[uint32]uint32 // identities by the checksum of their paths
	since   time.Time         // when the earlier backup began
	round   Round
	found   []uint64
	open    []footing // the top's, and then those of the folders that the walk is in

	earlierHistories map[uint32]*api.VolumeHistory // by ground
	histories        []*api.VolumeHistory
	passages         map[[2]uint32]passage // by the earlier ground and the present one
}

// footing is what a folder passes on to all that is in it.
type footing struct {
	path        string
	device      uint64
	volume      volume
	now, before uint32 // identities; 0 if unknown
	unrecorded  bool
	exchanged   bool   // it, or a folder above it, may have been
	stirred     bool   // its change time has moved since the earlier backup
	liveDevice  uint64 // see Node
	passage
}

// Follow takes the record of the backup that files may be inherited from, before the walk.
func (r *Review) Follow(earlier *api.Coverage, began time.Time) {
	r.grounds.earlier, r.grounds.since = map[uint32]uint32{}, began
	r.grounds.round = NextRound(earlier.GetRoundEnd(), time.Since(began))
	for _, digest := range earlier.GetGrounds() {
		r.grounds.earlier[uint32(digest>>32)] = uint32(digest)
	}
	r.grounds.earlierHistories = map[uint32]*api.VolumeHistory{}
	for _, history := range earlier.GetHistories() {
		r.grounds.earlierHistories[history.GetGround()] = history
	}
}

// Place takes the walk's nodes in order, before Unchanged is asked of them. old is the earlier backup's entry, if any.
func (r *Review) Place(n *Node, old *tree.Entry) {
	if n.Kind != tree.File && n.Kind != tree.Dir || n.waypoint || n.Err != nil {
		return
	}
	g, d := &r.grounds, r.disk
	for len(g.open) > 1 && !tree.Within(n.Path, g.open[len(g.open)-1].path) {
		g.open = g.open[:len(g.open)-1]
	}
	var f footing
	if len(g.open) > 0 {
		f = g.open[len(g.open)-1]
	}
	p := d.places[n.Path]
	starts := p != nil && p.named || n.mounted || n.Kind == tree.Dir && n.Device != f.device
	if starts {
		f = g.start(d, n, f)
	} else if before := g.before(n.Path, f); before != f.before {
		f.before, f.bridge = before, nil
	}
	if starts || n.Kind == tree.Dir {
		stirred := MayHaveChangedSince(&n.Entry, g.since)
		switch doubted := d.IgnoreInode || f.volume.changeTime != kept; {
		case !doubted:
		case f.volume.local:
			f.exchanged = f.exchanged || old == nil || old.Inode != n.Inode
		case starts:
			f.exchanged = d.snapshot != nil || g.mayHaveMoved(d, d.realPath(n.Path))
		default: // a rename moves the change times of the folder and of the one that it enters
			f.exchanged = f.exchanged || stirred && f.stirred
		}
		f.path, f.device, f.stirred = n.Path, n.Device, stirred
	}
	if n.Kind == tree.Dir {
		g.open = append(g.open, f)
		return
	}
	n.adrift = f.unrecorded || f.now == 0
	n.displaced = n.adrift || f.exchanged || f.now != f.before && !f.bridge.spans(n, old)
	n.liveDevice = f.liveDevice
	// A server that has crashed, or has had a volume exchanged for a clone, can show the same stamps for other bytes.
	inTurn := !f.volume.local || f.volume.settable || f.inTurn || f.liveDevice != 0
	n.unproved = !f.volume.local && !d.TrustShareTimes || inTurn && g.round.Has(n.Path)
}

// start returns the footing at a named path, a mount or a subvolume.
func (g *grounds) start(d *Disk, n *Node, above footing) (f footing) {
	on, opened := d.openGround(n, &f)
	if opened {
		defer on.Close()
	}
	if len(g.open) == 0 {
		above = footing{now: f.now, before: g.earlier[pathSum("")]}
		g.found, g.open = append(g.found, groundDigest("", f.now)), append(g.open, above)
	}
	f.before, f.unrecorded = g.before(n.Path, above), above.unrecorded
	if f.now != above.now {
		if f.unrecorded = len(g.found) == maxGrounds; !f.unrecorded {
			g.found = append(g.found, groundDigest(n.Path, f.now))
		}
	}
	if f.now != 0 {
		f.passage = g.passageTo(d, f, on)
	}
	return f
}

// before returns the identity of the ground that the earlier backup had at a path.
func (g *grounds) before(path string, above footing) uint32 {
	if len(g.earlier) > 1 {
		if identity, recorded := g.earlier[pathSum(path)]; recorded {
			return identity
		}
	}
	return above.before
}

// mayHaveMoved reports whether a rename may have brought another folder to a real path, or above it.
// The folder that holds the top of a share cannot be seen, so it counts as changed.
func (g *grounds) mayHaveMoved(d *Disk, path string) bool {
	for top, below := d.mounts.holding(path), false; ; path, _ = tree.Split(path) {
		var n Node
		stirred := statNamed(cmp.Or(path, "/"), &n) != nil || MayHaveChangedSince(&n.Entry, g.since)
		if stirred && below || path == top {
			return stirred
		}
		below = stirred
	}
}

// openGround opens the volume on which a node is judged, and puts what it is into a footing.
func (d *Disk) openGround(n *Node, f *footing) (on handle, opened bool) {
	on, err := d.open(n, false)
	if err != nil {
		return on, false
	}
	now := *n
	if on.Stat(&now) != nil || now.Device != n.Device {
		on.Close()
		return on, false
	}
	realPath := d.realPath(n.Path)
	if live, device, found := d.openOrigin(on, n); found {
		on.Close()
		on, now.Device, f.liveDevice = live, device, device
	} else if s := d.snapshot; s != nil {
		realPath = s.realPath + strings.TrimPrefix(realPath, s.livePath)
	}
	f.volume, f.now = d.groundOf(on, &now, realPath)
	return on, true
}

// groundOf tells the volume that holds an open node from others. Only a share is known again after a restart, and not by its device number.
func (d *Disk) groundOf(h handle, n *Node, realPath string) (v volume, identity uint32) {
	v = d.volumeOf(n.Device, h)
	text, mount := h.volumeName(), n.mount // a cloned disk has its original's name, but another mount
	if m := d.machineMounts[d.machineMounts.holding(realPath)]; v.mapping == overlaid {
		if v.mounting == 0 || m == nil || !strings.Contains(m.VFSOptions, "upperdir=") {
			return v, 0
		}
		text, mount = binary.BigEndian.AppendUint64(text, v.mounting), 0
	} else if m != nil {
		mount = cmp.Or(mount, mountIdentity(m))
	}
	if text = binary.BigEndian.AppendUint32(text, mount); !v.local { // a share may have several volumes behind it
		text = append(text, strings.TrimSuffix(realPath, "/"+n.Path)...)
	}
	if text = append(text, d.sight...); !v.isShare() {
		text = fmt.Append(text, d.boot, h.loading(n.Device))
	}
	sum := sha256.Sum256(text)
	return v, max(binary.BigEndian.Uint32(sum[:]), 1)
}

func pathSum(path string) uint32 { return crc32.ChecksumIEEE([]byte(path)) }

func groundDigest(path string, identity uint32) uint64 {
	return uint64(pathSum(path))<<32 | uint64(identity)
}
