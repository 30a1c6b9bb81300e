package lsm

import (
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A store of hashes that is far larger than memory reads the disk for each key that it has.

const (
	// It counts as large from largeFactor times smallBytes.
	largeFactor = 4
	// Until the survey is over, Pebble's cache grows by this part of its size, which holds the tables' own Bloom filters.
	bloomPart = 40
	// fetchers is about how many goroutines help the callers of Prefetch, in all.
	fetchers = 16
)

// sizeCache returns what must be called once Pebble has opened, or failed to.
func (s *Store) sizeCache() (opened func()) {
	if !s.config.Hashes {
		return func() {}
	}
	names, _ := s.config.FS.List(s.config.Dir) // opening reports what is wrong
	size := int64(0)
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		if info, err := s.config.FS.Stat(s.config.FS.PathJoin(s.config.Dir, name)); err == nil {
			size += info.Size()
		}
	}
	s.lentBytes = size / bloomPart
	s.options.Cache = pebble.NewCache(cacheBytes + s.lentBytes)
	return s.options.Cache.Unref
}

// shrinkCache takes back what the filter has made idle. The caller holds disk.
func (s *Store) shrinkCache() {
	if s.lentBytes > 0 {
		s.options.Cache.Reserve(int(s.lentBytes)) // for good
		s.lentBytes = 0
	}
}

func (s *Store) isLarge() bool {
	return s.config.Hashes && s.db.Metrics().Total().TablesSize > largeFactor*s.config.smallBytes
}

// Prefetch reads keys of a large store of hashes side by side, so that they are then found without waiting for the
// disk. A writer calls it before it takes its turn. Errors are left for Find to meet.
func (s *Store) Prefetch(keys iter.Seq[[]byte]) {
	v := s.Acquire()
	defer v.Release()
	if !v.base.large {
		return
	}
	var wanted [][]byte
	for key := range keys {
		if sought := s.layout.seek(key); v.base.filter.mayHold(&sought) {
			wanted = append(wanted, key)
		}
	}
	var (
		next    atomic.Int64
		helpers sync.WaitGroup
	)
	fetch := func() {
		for i := next.Add(1); i <= int64(len(wanted)); i = next.Add(1) {
			if _, err := v.Find(wanted[i-1]); err != nil {
				return
			}
		}
	}
	for range min(len(wanted)-1, fetchers-int(s.fetching.Load())) {
		s.fetching.Add(1)
		helpers.Go(func() { defer s.fetching.Add(-1); fetch() })
	}
	fetch()
	helpers.Wait()
}
