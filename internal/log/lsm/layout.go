package lsm

import (
	"hash/maphash"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

const prefixBytes = 2

var seed = maphash.MakeSeed()

// layout divides keys into tables.
type layout struct {
	uses   []rsm.Use
	hashes bool // there is one table, with no prefix
}

// sought is a key, with what every layer and the filter need to know of it.
type sought struct {
	key    []byte
	hash   uint64
	prefix uint16
}

func (l *layout) seek(key []byte) sought {
	if l.hashes { // a kept filter needs the same hash in every run, and nobody can choose such keys
		return sought{key: key, hash: xxhash.Sum64(key)}
	}
	return sought{key: key, hash: maphash.Bytes(seed, key), prefix: l.prefixOf(key)}
}

func (l *layout) prefixOf(key []byte) uint16 {
	if l.hashes {
		return 0
	}
	return uint16(numberAt(key, 0) >> (64 - 8*prefixBytes))
}

// use is how one table is read.
type use struct {
	rsm.Use
	shared int // bytes that all its keys start with
}

func (l *layout) use(prefix uint16) use {
	if l.hashes {
		return use{}
	}
	if at := slices.IndexFunc(l.uses, func(u rsm.Use) bool { return l.prefixOf(u.Prefix) == prefix }); at >= 0 {
		return use{l.uses[at], prefixBytes}
	}
	return use{shared: prefixBytes}
}

// rank is the eight bytes of a key that are likeliest to grow with time. Nothing in a hash does.
func (u *use) rank(s *sought) uint64 {
	if u.shared == 0 {
		return 0
	}
	return numberAt(s.key, u.shared+u.GrowsAfter)
}

func (u *use) unfiltered() bool { return u.ScanOnly || u.SeldomAbsent }
