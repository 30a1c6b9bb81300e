package index

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A partition's digest is a sum over its pairs. So it does not depend on which ref wins, and each change adds or subtracts one term.

type digests [partitions]uint64

// termOf takes a ref in its stored form.
func termOf(id, ref []byte) uint64 {
	return site.Rendezvous(binary.BigEndian.Uint64(id[8:]), binary.BigEndian.Uint64(ref[vault.RefSize-8:]))
}

// digests returns those of some partitions. It reads the store only if the last run has left none.
func (s *store) digests(of []uint32) ([]uint64, error) {
	if err := s.sumUp(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sums := make([]uint64, len(of))
	for i, p := range of {
		sums[i] = s.counts.digests[p]
	}
	return sums, nil
}

// sumUp adds the pairs of one version to the changes that follow it.
func (s *store) sumUp() error {
	s.summing.Lock()
	defer s.summing.Unlock()
	s.mu.Lock()
	db := s.db.Load()
	if db == nil || s.counts.summed {
		s.mu.Unlock()
		if db == nil {
			return errClosed
		}
		return nil
	}
	clear(s.counts.digests[:])
	version := db.Acquire()
	s.mu.Unlock()
	defer version.Release()

	sums := new(digests)
	err := txn{store: s, version: version}.scan([]span{everything}, func(id, refs []byte) bool {
		for ref := range slices.Chunk(refs, vault.RefSize) {
			sums[partitionOf(id)] += termOf(id, ref)
		}
		return s.db.Load() == db
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		return err
	} else if s.db.Load() != db {
		return errClosed
	}
	for p, sum := range sums {
		s.counts.digests[p] += sum
	}
	s.counts.summed, s.noted = true, true
	s.dirty.Ring()
	return nil
}
