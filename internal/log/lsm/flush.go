package lsm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ownFileKeys in a run give it a file of its own. Most large tables grow only at a few
	// ends, so the file overlaps no other and is never compacted.
	ownFileKeys = 1024
	// A file does not reach across spannedBytes of others, which its compaction would rewrite for nothing.
	spannedBytes = 1 << 20
	// gatherChanges are fetched in one short loop, so that their cache misses overlap.
	gatherChanges = 64
	// Up to keptLayers stay in memory after their flush, until they hold keptFlushes
	// times FlushBytes: tonight's backups read last night's.
	keptLayers  = 3
	keptFlushes = 1.5
)

// lockDisk waits for the running flush, and reports false if the store has failed or closed.
func (s *Store) lockDisk() bool {
	select {
	case s.disk <- struct{}{}:
		return s.life.Err() == nil
	case <-s.life.Done():
		return false
	}
}

func (s *Store) unlockDisk() { <-s.disk }

func (s *Store) whyEnded() error { return cmp.Or(s.Err(), errClosed) }

// freeze starts a new layer. The caller is the writer, and holds disk.
func (s *Store) freeze() {
	s.logBytes, s.commits = 0, 0
	s.frozen = s.publish(func(v *Version) { v.flushing, v.recent, v.asOf = v.recent, s.newLayer(), 0 })
}

// startFlush takes over the disk lock. After a failure it is never released.
func (s *Store) startFlush() {
	s.freeze()
	go func() {
		if err := s.flush(); err != nil {
			s.fail(s.report(err))
			return
		}
		s.unlockDisk()
	}()
}

// flush moves the frozen layer to disk, if there is one. The caller holds disk.
func (s *Store) flush() error {
	if s.frozen == nil {
		return nil
	}
	if err := s.create(); err != nil {
		return err
	}
	v, b := s.frozen, s.current.Load().base
	if err := s.ingest(v.flushing, v.Point, b); err != nil {
		return err
	}
	s.rebase(b.space, b.filter, s.keep(b.kept, v.flushing), func(v *Version) { v.flushing = nil })
	s.durable.Store(v.Index)
	s.tablesChanged.Ring()
	if s.frozen = nil; b.filter.outgrown() {
		s.startSurvey(b.filter == nil)
	}
	return nil
}

// Compact rewrites the files without their deleted keys.
func (s *Store) Compact() error {
	space := s.current.Load().base.space
	return s.db.Compact(s.life, []byte{space}, []byte{space + 1}, false)
}

// keep adds a flushed layer to those in memory. Small ones are merged, so that a quiet
// day does not push a busy night out.
func (s *Store) keep(kept []*layer, flushed *layer) []*layer {
	if s.config.Hashes {
		return nil
	}
	flushed = forLookups(flushed)
	if small := s.config.FlushBytes / 8; flushed.bytes < small && len(kept) > 0 && kept[0].bytes < 3*small {
		flushed, kept = forLookups(kept[0], flushed), kept[1:]
	}
	all, bytes := []*layer{flushed}, flushed.bytes
	for _, l := range kept {
		if float64(bytes) < keptFlushes*float64(s.config.FlushBytes) {
			all, bytes = append(all, l), bytes+l.bytes
		}
	}
	return all[:min(len(all), keptLayers)]
}

// ingest writes a layer as finished table files, which Pebble takes all at once. Neither its
// log nor its memtable is used, so a full disk is only an error.
func (s *Store) ingest(l *layer, at Point, b *base) (err error) {
	files := &tableFiles{store: s}
	defer func() { err = errors.Join(err, files.finish()) }()
	pointKey, point := []byte(s.config.Format.PointKey), s.config.Format.Encode(b.space, at)
	pointFirst := pointKey[0] < b.space
	if pointFirst {
		if err := files.add(pointKey, point); err != nil {
			return err
		}
	}
	runs, err := s.runs(l, b.space)
	if err != nil {
		return err
	}
	var pairs []pair
	b.filter.expect(int(l.last))
	key, wasLarge := []byte{b.space}, false
	for _, run := range runs {
		large := len(run.changes) >= ownFileKeys
		if large || wasLarge || run.spanned >= spannedBytes {
			if err := files.finish(); err != nil {
				return err
			}
		}
		wasLarge = large
		for some := range slices.Chunk(run.changes, gatherChanges) {
			pairs = pairs[:0]
			for _, r := range some {
				c := run.table.at(r)
				pairs = append(pairs, pair{c.key(), c.value()})
			}
			for _, p := range pairs {
				if p.value != nil {
					b.filter.add(p.key)
				}
			}
			for _, p := range pairs {
				key = append(key[:1], p.key...)
				if err := files.add(key, p.value); err != nil {
					return err
				}
			}
		}
	}
	if !pointFirst {
		if err := files.add(pointKey, point); err != nil {
			return err
		}
	}
	if err := files.finish(); err != nil {
		return err
	}
	return s.db.Ingest(context.Background(), files.paths)
}

// run is some of a table's changes, in order.
type run struct {
	table   *table
	changes []ref
	spanned uint64 // bytes of the files that lie wholly between it and the run before
}

// runs returns the layer's changes in order, cut wherever a table ends and wherever a file on disk does.
func (s *Store) runs(l *layer, space byte) (runs []run, _ error) {
	levels, err := s.db.SSTables()
	if err != nil {
		return nil, err
	}
	files := slices.Concat(levels...)
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	if s.config.Hashes { // they overlap every file however they are cut
		files = nil
	}
	last := []byte{space}
	for _, t := range l.tables.all().items {
		for changes := t.sorted(newest); len(changes) > 0; {
			first, cut, spanned := diskKey(space, t.at(changes[0]).key()), len(changes), uint64(0)
			for ; len(files) > 0 && bytes.Compare(files[0].Largest.UserKey, first) < 0; files = files[1:] {
				if bytes.Compare(files[0].Smallest.UserKey, last) > 0 {
					spanned += files[0].Size
				}
			}
			if len(files) > 0 && files[0].Largest.UserKey[0] == space {
				cut, _ = t.search(changes, slices.Concat(files[0].Largest.UserKey[1:], []byte{0}))
			}
			last = diskKey(space, t.at(changes[cut-1]).key())
			runs, changes = append(runs, run{t, changes[:cut], spanned}), changes[cut:]
		}
	}
	return runs, nil
}

// tableFiles writes keys, in order, to a series of files.
type tableFiles struct {
	store *Store
	paths []string
	open  *sstable.Writer
}

// add writes a deletion for a nil value.
func (f *tableFiles) add(key, value []byte) error {
	if s := f.store; f.open == nil {
		// Creating replaces a file that a crash left, and never writes through its links.
		path := s.config.FS.PathJoin(s.config.Dir, fmt.Sprint("flush-", len(f.paths)))
		file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := s.options.MakeWriterOptions(0, s.db.TableFormat())
		f.paths, f.open = append(f.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if value == nil {
		return f.open.Delete(key)
	}
	return f.open.Set(key, value)
}

// finish syncs and closes the open file, if there is one.
func (f *tableFiles) finish() error {
	open := f.open
	if f.open = nil; open == nil {
		return nil
	}
	return open.Close()
}
