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

// Origin says where an export's disk and bitmap come from, so that a clone's backup is not taken for the disk's own.
//
// NBD gives a disk no identity. But a bitmap that has outlived its server is stored in a qcow2 file, and a server on
// this machine shows which files it has open. Where it shows none, only its process and its address are known.
// See journal/bugs/N37-bitmap-of-a-clone.md.
type Origin struct {
	// All are digests, which cover the export's name too.
	server  []uint64 // of its address and its process
	images  []uint64 // of the qcow2 files that it has open
	keepers []uint64 // of those among them that store bitmaps
}

// Digests returns what a backup records of its origin.
func (o Origin) Digests() []uint64 {
	return slices.Concat(o.server, o.images[:min(len(o.images), maxServerImages)])
}

// Matches reports whether the bitmap comes from where a backup with these digests was read.
func (o Origin) Matches(earlier []uint64) bool {
	known := func(digest uint64) bool { return slices.Contains(earlier, digest) }
	if len(o.keepers) == 0 {
		return slices.ContainsFunc(o.server, known)
	}
	return !slices.ContainsFunc(o.keepers, func(digest uint64) bool { return !known(digest) })
}

// serverImage is a qcow2 file that a server has open.
type serverImage struct {
	identity      string
	storesBitmaps bool
}

func (e export) Origin() (o Origin) {
	conn, name := e.Peer()
	address, machine := conn.RemoteAddr().String(), ""
	digest := func(text string) uint64 {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%s", machine, name, text))
		return binary.BigEndian.Uint64(sum[:])
	}
	if theirs, overTCP := conn.RemoteAddr().(*net.TCPAddr); !overTCP {
		address, _ = filepath.Abs(address) // without a working folder it is "", and the process still tells
	} else if !theirs.IP.IsLoopback() && !theirs.IP.Equal(conn.LocalAddr().(*net.TCPAddr).IP) {
		return Origin{server: []uint64{digest(address)}}
	}
	machine, _ = os.Hostname() // "" serves as well
	o.server = []uint64{digest(address)}
	process, images := describeServer(conn)
	if process != "" {
		o.server = append(o.server, digest(process))
	}
	for _, image := range images {
		o.images = append(o.images, digest(image.identity))
		if image.storesBitmaps {
			o.keepers = append(o.keepers, digest(image.identity))
		}
	}
	return o
}
