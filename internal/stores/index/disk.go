package index

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
)

// The stored format, which docs/formats/index.md describes.
const (
	formatVersion = 1
	entryPrefix   = 'e'
	summaryKey    = "s"
	summaryBytes  = 25
)

const (
	cacheBytes      = 32 << 20 // taken only as blocks are read
	bloomBitsPerKey = 10
	// compactionPause follows a failure, which Pebble would repeat at once for as long as the disk is full.
	compactionPause = time.Second
)

var errNewerFormat = vault.Errorf(vault.Invalid, "the index was written by a newer release")

// summary is stored with each flush, and describes the disk as that flush leaves it.
type summary struct {
	entries, duplicates int64
	wholeUntil          int64 // nothing published before this time is missing
}

// disk holds entries in Pebble. They arrive as whole sorted tables, so neither
// its log nor its memtable is used, and a full disk is only an error.
type disk struct {
	db       *pebble.DB
	options  *pebble.Options
	incoming string
}

func openDisk(fs vfs.FS, dir string, logger *slog.Logger, corrupt func(error)) (*disk, summary, error) {
	options := &pebble.Options{
		FS: fs, DisableWAL: true, CacheSize: cacheBytes, MemTableSize: 64 << 10,
		FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{logger},
		L0CompactionThreshold: 16, L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { corrupt(info.Details) },
			BackgroundError: func(err error) {
				logger.Warn("cannot compact the index", "error", err)
				if !pebble.IsCorruptionError(err) { // that has the store wiped
					time.Sleep(compactionPause)
				}
			},
		},
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	// The default scheduler wakes ten times a second, only to notice a change in a limit that is fixed here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.EnsureDefaults()
	db, err := lsm.Open(dir, options)
	if err != nil {
		return nil, summary{}, err
	}
	d := &disk{db, options, fs.PathJoin(dir, "incoming")}
	sum, err := d.summary()
	if err != nil {
		return nil, summary{}, errors.Join(err, db.Close())
	}
	return d, sum, nil
}

func (d *disk) summary() (sum summary, err error) {
	err = d.get([]byte(summaryKey), func(raw []byte) error {
		if len(raw) > 0 && raw[0] > formatVersion {
			return errNewerFormat
		} else if len(raw) != summaryBytes {
			return errors.New("its summary is damaged")
		}
		field := func(i int) int64 { return int64(binary.BigEndian.Uint64(raw[1+8*i:])) }
		sum = summary{field(0), field(1), field(2)}
		return nil
	})
	return sum, err
}

// get calls read only if the key is there.
func (d *disk) get(key []byte, read func(value []byte) error) error {
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(read(value), closer.Close())
}

// ingest stores a buffer's changes and the summary, all or nothing.
func (d *disk) ingest(changes *buffer, sum summary) error {
	file, err := d.options.FS.Create(d.incoming, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.db.TableFormat()))
	key, value := []byte{entryPrefix}, []byte(nil)
	for _, e := range changes.sorted() {
		if key = append(key[:1], e.id[:]...); e.winner.IsZero() {
			err = table.Delete(key)
		} else {
			value = vault.AppendRefs(e.winner.Append(value[:0]), changes.losers[e.id])
			err = table.Set(key, value)
		}
		if err != nil {
			return errors.Join(err, table.Close())
		}
	}
	value = append(value[:0], formatVersion)
	for _, field := range []int64{sum.entries, sum.duplicates, sum.wholeUntil} {
		value = binary.BigEndian.AppendUint64(value, uint64(field))
	}
	if err := errors.Join(table.Set([]byte(summaryKey), value), table.Close()); err != nil {
		return err
	}
	return d.db.Ingest(context.Background(), []string{d.incoming})
}

// span is the keys from one up to another.
type span struct{ from, to []byte }

var everything = span{partition(0).first(), partition(partitions - 1).end()}

// scan visits the entries of each span in order, until visit returns false.
func (d *disk) scan(spans []span, visit func(id, refs []byte) bool) error {
	it, err := d.db.NewIter(nil)
	if err != nil {
		return err
	}
	for _, keys := range spans {
		it.SetBounds(keys.from, keys.to)
		for it.First(); it.Valid(); it.Next() {
			key, refs := it.Key(), it.Value()
			if len(key) != 1+idBytes || len(refs) == 0 || len(refs)%vault.RefSize != 0 {
				return errors.Join(errors.New("an entry is damaged"), it.Close())
			}
			if !visit(key[1:], refs) {
				return it.Close()
			}
		}
		if it.Error() != nil {
			break
		}
	}
	return it.Close()
}

func (d *disk) compact() error {
	return d.db.Compact(context.Background(), everything.from, everything.to, false)
}

type pebbleLogger struct{ *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.Warn("index store: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble would carry on as if nothing had failed.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Error("index store: " + fmt.Sprintf(format, args...))
	os.Exit(1)
}
