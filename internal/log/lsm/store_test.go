package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func config(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "/state", Logger: slog.Default(), FlushBytes: 1 << 10, Uses: []rsm.Use{
		{Prefix: []byte("10"), ScanOnly: true}, {Prefix: []byte("11"), SeldomAbsent: true}, {Prefix: []byte("12"), GrowsAfter: 1},
	}}
}

func pairs(r rsm.Reader, from, to []byte) (all []string) {
	for key, value := range r.Scan(from, to) {
		all = append(all, string(key)+"="+string(value))
	}
	return all
}

func TestVersionsMatchAModelThroughFlushesAndPowerLoss(t *testing.T) {
	fs, random := disktest.New(), rand.New(rand.NewPCG(1, 2))
	store, err := Open(config(fs))
	require.NoError(t, err)
	key := func() []byte { return fmt.Append(nil, random.IntN(200)) }
	models, old := []*rsm.Mem{{}}, store.Acquire()
	for step := range 3000 {
		model, w := models[len(models)-1].Clone(), store.Begin()
		for range 3 {
			k, value := key(), fmt.Append(nil, step)
			require.Equal(t, model.Get(k), w.Get(k))
			if random.IntN(2) == 0 {
				model.Set(k, value)
				w.Set(k, value)
			} else {
				model.Delete(k)
				w.Delete(k)
			}
		}
		from, to := key(), key()
		require.Equal(t, pairs(model, from, to), pairs(w, from, to))
		w.Index++
		w.Commit(0)
		models = append(models, model)
		if step%50 == 0 {
			require.Equal(t, pairs(models[old.Index], nil, nil), pairs(old, nil, nil))
			old.Release()
			if step%200 == 0 {
				durable := store.Durable()
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, store.Close())
				store, err = Open(config(fs))
				require.NoError(t, err)
				require.GreaterOrEqual(t, store.Point().Index, durable)
				models = models[:store.Point().Index+1]
			}
			old = store.Acquire()
		}
	}
	old.Release()
	require.NoError(t, store.Close())
}

// The keys come roughly in order, as IDs do, and are enough for many parts of an index.
func TestKeysThatGrowWithTimeAreFoundAsOfEveryVersion(t *testing.T) {
	config := config(vfs.NewMem())
	config.FlushBytes = 128 << 10
	store, err := Open(config)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(3, 4))
	key := func(n int) []byte { return append(binary.BigEndian.AppendUint64([]byte("id"), uint64(n/3)), byte(n%3)) }
	const keys = 40 * partKeys
	model, versions := new(rsm.Mem), map[*Version]*rsm.Mem{}
	for n := range keys {
		w := store.Begin()
		for _, writer := range []rsm.Writer{w, model} {
			writer.Set(key(n+n*7919%partKeys), fmt.Append(nil, n))
			writer.Delete(key(n * 104729 % (n + 1) / 2))
		}
		old := key(random.IntN(n + partKeys))
		require.Equal(t, model.Get(old), w.Get(old))
		if w.Commit(0); n%3001 == 0 {
			versions[store.Acquire()] = model.Clone()
		}
	}
	for version, model := range versions {
		for n := range keys + partKeys {
			if !bytes.Equal(model.Get(key(n)), version.Get(key(n))) {
				t.Fatal("key", n, "differs")
			}
		}
		require.Equal(t, pairs(model, nil, nil), pairs(version, nil, nil))
		version.Release()
	}
	require.NoError(t, store.Close())
}

func TestHashesAreFoundAndScannedInOrder(t *testing.T) {
	config := config(vfs.NewMem())
	config.Hashes = true
	store, err := Open(config)
	require.NoError(t, err)
	model, random := new(rsm.Mem), rand.NewChaCha8([32]byte{})
	var keys [][]byte
	for range 2 {
		save(t, store, func(w rsm.Writer) {
			for n := range 20_000 {
				key := make([]byte, 32)
				_, _ = random.Read(key)
				keys = append(keys, key)
				for _, writer := range []rsm.Writer{w, model} {
					writer.Set(key, key[:1])
					writer.Delete(keys[n/10])
				}
			}
			require.Equal(t, pairs(model, keys[1], nil), pairs(w, keys[1], nil))
		})
	}
	version := store.Acquire()
	for n := 0; n < len(keys); n += 7 {
		require.Equal(t, model.Get(keys[n]), version.Get(keys[n]))
	}
	require.Equal(t, pairs(model, nil, nil), pairs(version, nil, nil))
	version.Release()
	require.NoError(t, store.Close())
}

// Each commit moves a window of ten keys on by one, so any version can be checked alone.
func TestReadersSeeWholeVersionsWhileTheWriterRuns(t *testing.T) {
	store, err := Open(config(vfs.NewMem()))
	require.NoError(t, err)
	const commits = 3000
	key := func(n uint64) []byte { return fmt.Appendf(nil, "k%06d", n) }
	var readers errgroup.Group
	for range 3 {
		readers.Go(func() error {
			for index := uint64(0); index < commits; runtime.Gosched() {
				v := store.Acquire()
				var want []string
				for index = v.Index; len(want) < int(min(index, 10)); {
					want = slices.Insert(want, 0, string(key(index-uint64(len(want))))+"=v")
				}
				got, next := pairs(v, nil, nil), v.Get(key(index+1))
				if v.Release(); !slices.Equal(want, got) || next != nil {
					return fmt.Errorf("version %d holds %v", index, got)
				}
			}
			return nil
		})
	}
	for range commits {
		w := store.Begin()
		w.Index++
		w.Set(key(w.Index), []byte("v"))
		w.Delete(key(w.Index - 10))
		w.Commit(0)
	}
	require.NoError(t, readers.Wait())
	require.NoError(t, store.Close())
}

func TestShortLivedKeysNeverReachTheDisk(t *testing.T) {
	store, err := Open(config(vfs.NewMem()))
	require.NoError(t, err)
	for i := range 1000 {
		w := store.Begin()
		w.Set(fmt.Append(nil, i+1), []byte("open"))
		w.Delete(fmt.Append(nil, i))
		w.Commit(0)
	}
	require.True(t, store.lockDisk())
	<-store.disk
	tables, err := store.db.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	var written uint64
	for _, table := range slices.Concat(tables...) {
		written += table.Properties.NumEntries
	}
	require.Less(t, written, uint64(100))
	require.NoError(t, store.Close())
}

func TestR16_RotFoundWhileRunningFailsTheStoreAndGivesNoAnswer(t *testing.T) {
	fs := vfs.NewMem()
	store, err := Open(config(fs))
	require.NoError(t, err)
	w := store.Begin()
	for n := range 100 {
		w.Set(fmt.Append(nil, "key", n), bytes.Repeat([]byte("value"), 1000))
	}
	w.Commit(0)
	require.True(t, store.lockDisk())
	names, err := fs.List("/state")
	require.NoError(t, err)
	table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	raw, err := fs.UnsafeGetFileDataBuffer("/state/" + table)
	require.NoError(t, err)
	raw[len(raw)/2]++ // the first and last blocks are cached since the flush

	answered := make(chan []string, 1)
	go func() { answered <- pairs(store.Acquire(), nil, nil) }()
	select {
	case got := <-answered:
		t.Fatal("the scan returned", len(got), "pairs")
	case <-store.Failed():
	}
	require.Equal(t, vault.Damaged, vault.KindOf(store.Err()))
}

func TestR16_RotInAnyTableIsFoundAtOpen(t *testing.T) {
	fs := disktest.New()
	store, err := Open(config(fs))
	require.NoError(t, err)
	for _, keep := range []bool{true, false} { // the abandoned stage is on disk, and no scan reads it
		stage, err := store.Stage()
		require.NoError(t, err)
		require.NoError(t, stage.Put([][]byte{[]byte("key")}, [][]byte{[]byte("value")}))
		if keep {
			require.NoError(t, stage.Install(Point{Index: 1}))
		}
	}
	require.NoError(t, store.db.Flush())
	require.NoError(t, store.Close())
	names, err := fs.List("/state")
	require.NoError(t, err)
	tables := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	require.GreaterOrEqual(t, len(tables), 2)
	for _, name := range tables {
		rotten := fs.CrashClone(vfs.CrashCloneCfg{})
		raw, err := rotten.UnsafeGetFileDataBuffer("/state/" + name)
		require.NoError(t, err)
		raw[0]++
		_, err = Open(config(rotten))
		require.Equal(t, vault.Damaged, vault.KindOf(err), name)
	}
}

func TestStoreInUseIsNotCalledDamaged(t *testing.T) {
	inUse := config(vfs.Default)
	inUse.Dir = t.TempDir()
	store, err := Open(inUse)
	require.NoError(t, err)
	_, err = Open(inUse)
	require.Equal(t, vault.Failed, vault.KindOf(err))
	require.NoError(t, store.Close())
}

// backup does what one small backup does to the state, with 2,000 in flight.
func backup(w rsm.Writer, n uint64, value []byte) {
	key := func(kind byte, n uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kind}, n/10), n*0x9e3779b97f4a7c15)
	}
	w.Get(key('u', n+2000))
	w.Set(key('u', n+2000), value)
	w.Get(key('u', n))
	w.Get(key('b', n))
	w.Set(key('b', n), value)
	w.Delete(key('u', n))
}

// direct is the obvious alternative to the overlay: an indexed batch for each round.
type direct struct {
	rsm.Reader
	batch *pebble.Batch
}

func (d direct) Set(key, value []byte) { _ = d.batch.Set(key, value, nil) }
func (d direct) Delete(key []byte)     { _ = d.batch.Delete(key, nil) }

func (d direct) Get(key []byte) []byte {
	value, closer, err := d.batch.Get(key)
	if err != nil {
		return nil
	}
	defer func() { _ = closer.Close() }()
	return append([]byte(nil), value...)
}

func BenchmarkBackup(b *testing.B) {
	const perRound = 20
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	round := func(w rsm.Writer, n int) {
		for i := n; i < n+perRound; i++ {
			backup(w, uint64(i), noise[i%3000*300:][:300])
		}
	}
	for _, way := range []string{"layers", "pebble"} {
		b.Run(way, func(b *testing.B) {
			config := Config{FS: vfs.Default, Dir: b.TempDir(), Logger: slog.Default()}
			store, err := Open(config)
			require.NoError(b, err)
			for n := 0; n < b.N; n += perRound {
				if way == "layers" {
					w := store.Begin()
					round(w, n)
					w.Commit(0)
					continue
				}
				batch := store.db.NewIndexedBatch()
				round(direct{batch: batch}, n)
				require.NoError(b, batch.Commit(pebble.NoSync))
				require.NoError(b, batch.Close())
			}
			require.NoError(b, store.Close())
		})
	}
}
