// Package lsm opens a Pebble database only if all its tables are older than its next write.
package lsm

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Open is pebble.Open, but fails if the manifest is cut short after its first record. That record
// has the tables but no sequence number, and Pebble takes damage after it for a torn write. It would
// hide the tables and use their numbers again, so that old values come back or a compaction panics.
func Open(dir string, options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	levels, err := db.SSTables()
	now := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	if slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return table.LargestSeqNum >= next }) {
		err = errors.New("its manifest is cut short")
	}
	if err = errors.Join(err, now.Close()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}
