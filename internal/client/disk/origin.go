package disk

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
)

// maxServerImages bounds the digests in a manifest. A server with more open has its disk read whole.
const maxServerImages = 1024

// readingRules goes into each digest, so that no backup builds on one that was read by earlier rules.
// Release 0.6.0 believed an export's reports of zeros, and its images may lack data.
const readingRules = 2

// Origin says where an export's disk and bitmap come from. It catches most clones whose bitmap was vouched for by mistake.
// A match proves nothing, since a clone may have been copied over the disk's file.
//
// NBD gives a disk no identity. But a bitmap that has outlived its server is stored in a qcow2 file, and a server on
// this machine shows which files it has open. Where it shows none, only its process and its address are known.
// See journal/bugs/N37-bitmap-of-a-clone.md.
type Origin struct {
	// All are digests, which cover the export's name too.
	address, process uint64   // of the server; 0 if not known
	images           []uint64 // of the qcow2 files that it has open
	keepers          []uint64 // of those among them that store bitmaps, and are of the export's size
	// disks are of its files and devices that have the export's size, raw ones too. A forwarder such as ssh has none.
	disks []uint64
}

// Digests returns what a backup records of its origin.
func (o Origin) Digests() []uint64 {
	if o.address == 0 {
		return nil
	}
	files := slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.images, o.disks))))
	return append([]uint64{o.address, o.process}, files[:min(len(files), maxServerImages)]...)
}

// Matches reports whether the bitmap comes from where a backup with these digests was read.
func (o Origin) Matches(earlier []uint64) bool {
	allKnown := func(digests ...uint64) bool {
		return !slices.ContainsFunc(digests, func(digest uint64) bool { return digest == 0 || !slices.Contains(earlier, digest) })
	}
	switch {
	case len(o.disks) > 0 && !slices.ContainsFunc(o.disks, func(disk uint64) bool { return allKnown(disk) }): // the others may be scratch files
		return false
	case allKnown(o.process): // it may have opened a scratch file since
		return allKnown(o.keepers...)
	case len(o.images) > 0: // a new bitmap is not yet stored, and may belong to any of them
		return len(o.keepers) > 0 && allKnown(o.images...)
	}
	return allKnown(o.address)
}

// serverImage is a file or device that a server has open.
type serverImage struct {
	identity      string
	isQcow2       bool
	size          int64 // of the disk in it
	storesBitmaps bool
}

func (e export) Origin() (o Origin) {
	conn, name := e.Peer()
	address, machine := conn.RemoteAddr().String(), ""
	digest := func(text string) uint64 {
		sum := sha256.Sum256(fmt.Appendf(nil, "%d\x00%s\x00%s\x00%s", readingRules, machine, name, text))
		return binary.BigEndian.Uint64(sum[:])
	}
	if theirs, overTCP := conn.RemoteAddr().(*net.TCPAddr); !overTCP {
		address, _ = filepath.Abs(address) // without a working folder it is "", and the process still tells
	} else if !theirs.IP.IsLoopback() && !theirs.IP.Equal(conn.LocalAddr().(*net.TCPAddr).IP) {
		return Origin{address: digest(address)}
	}
	machine, _ = os.Hostname() // "" serves as well
	o.address = digest(address)
	process, images := describeServer(conn)
	if process != "" {
		o.process = digest(process)
	}
	for _, image := range images {
		const sectorBytes = 512 // QEMU rounds a raw file's size up
		if image.size <= e.Size() && e.Size() < image.size+sectorBytes {
			o.disks = append(o.disks, digest(image.identity))
		}
		if !image.isQcow2 {
			continue
		}
		o.images = append(o.images, digest(image.identity))
		if image.storesBitmaps && image.size == e.Size() {
			o.keepers = append(o.keepers, digest(image.identity))
		}
	}
	return o
}
