package lsm

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
)

// A large store of hashes keeps a copy of its filter, with a list of the tables whose keys are in it. A start then
// surveys only the tables that were made since. A copy that does not verify counts as none.
// docs/formats/index.md describes the file.

const (
	filterFile    = "FILTER"
	filterVersion = 1
	wordsAtOnce   = 8 << 10
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errBadFilter = errors.New("the copy of its filter is damaged")
)

// tableID tells a table from one that had its number in another history of the store.
type tableID struct{ Number, Bytes, Sequence uint64 }

func idOf(table pebble.SSTableInfo) tableID {
	return tableID{uint64(table.BackingSSTNum), table.Size, uint64(table.LargestSeqNum)}
}

type filterHeader struct{ Version, Tables, Levels, Room uint64 }

// saveFilter writes a copy if a start would otherwise read more bytes of tables than the copy has.
func (s *Store) saveFilter() error {
	if !s.config.KeepsFilter() || !s.lockDisk() {
		return nil
	}
	keys := s.current.Load().base.filter
	tables, err := s.db.SSTables()
	if err != nil || keys == nil {
		s.unlockDisk()
		return err
	}
	levels, room, copied := *keys.levels.Load(), keys.room, s.copied
	s.unlockDisk()

	var (
		ids                      []tableID
		total, unlisted, ownSize uint64
	)
	listed := map[tableID]bool{}
	for _, table := range slices.Concat(tables...) {
		id := idOf(table)
		ids, listed[id], total = append(ids, id), true, total+table.Size
		if !copied[id] {
			unlisted += table.Size
		}
	}
	for _, level := range levels {
		ownSize += 8 * uint64(len(level))
	}
	if total <= uint64(s.config.smallBytes) || unlisted <= ownSize {
		return nil
	}
	if err := s.writeFilter(ids, levels, room); err != nil {
		return err
	}
	if s.lockDisk() {
		s.copied = listed
		s.unlockDisk()
	}
	return nil
}

// writeFilter runs beside flushes. The keys that they add meanwhile do no harm.
func (s *Store) writeFilter(tables []tableID, levels [][]uint64, room int) error {
	fs := s.config.FS
	path := fs.PathJoin(s.config.Dir, filterFile)
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	out := io.MultiWriter(sum, file)
	put := func(data any) {
		if err == nil {
			err = errors.Join(s.life.Err(), binary.Write(out, binary.LittleEndian, data))
		}
	}
	put(filterHeader{filterVersion, uint64(len(tables)), uint64(len(levels)), uint64(room)})
	put(tables)
	words := make([]uint64, wordsAtOnce)
	for _, level := range levels {
		put(uint64(len(level)))
		for some := range slices.Chunk(level, wordsAtOnce) {
			for i := range some {
				words[i] = atomic.LoadUint64(&some[i])
			}
			put(words[:len(some)])
		}
	}
	if err == nil {
		err = folder.Replace(fs, file, path+".new", path, binary.LittleEndian.AppendUint32(nil, sum.Sum32()))
	} else {
		_ = file.Close()
	}
	if err != nil {
		_ = fs.Remove(path + ".new") // it would take room on a disk that may be full
	}
	return err
}

// readFilter returns the copy, and the tables whose keys it has.
func (s *Store) readFilter() (_ *filter, _ map[tableID]bool, err error) {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.config.Dir, filterFile), vfs.SequentialReadsOption)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	sum, words := crc32.New(castagnoli), uint64(info.Size())/8
	in := io.TeeReader(bufio.NewReader(file), sum)
	get := func(data any) {
		if err == nil {
			err = errors.Join(s.life.Err(), binary.Read(in, binary.LittleEndian, data))
		}
	}
	var header filterHeader
	if get(&header); err != nil || header.Version != filterVersion || header.Tables > words/3 || header.Levels == 0 {
		return nil, nil, errors.Join(errBadFilter, err)
	}
	tables := make([]tableID, header.Tables)
	get(tables)
	var levels [][]uint64
	for range header.Levels {
		var length uint64
		if get(&length); err != nil || length == 0 || length > words {
			return nil, nil, errors.Join(errBadFilter, err)
		}
		level := make([]uint64, length)
		for some := range slices.Chunk(level, wordsAtOnce) {
			get(some)
		}
		levels, words = append(levels, level), words-length
	}
	wanted, found := sum.Sum32(), uint32(0)
	if get(&found); err != nil || found != wanted {
		return nil, nil, errors.Join(errBadFilter, err)
	}
	keys := &filter{layout: s.layout, room: int(header.Room)}
	keys.levels.Store(&levels)
	keys.tables.put(0, &tableRange{})
	listed := map[tableID]bool{}
	for _, id := range tables {
		listed[id] = true
	}
	return keys, listed, nil
}
