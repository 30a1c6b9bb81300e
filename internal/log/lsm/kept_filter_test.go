package lsm

import (
	"crypto/sha256"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestAStartSurveysOnlyTheTablesThatItsKeptFilterLacks(t *testing.T) {
	const older, newer = 5000, 100
	hash := func(n int) []byte { return new(sha256.Sum256(numbered(n)))[:] }
	for name, test := range map[string]struct {
		allowed, rotten, compacted bool
		surveyed                   int // of the two flushes' tables, and that of the point
	}{
		"a sound copy":            {allowed: true, surveyed: 1},
		"a rotten copy":           {allowed: true, rotten: true, surveyed: 3},
		"a copy of former tables": {allowed: true, compacted: true, surveyed: 1},
		"no leave to keep one":    {surveyed: 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, surveyed := vfs.NewMem(), sync.Map{}
				c := large(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sst") && calledBy("(*Store).readFile") {
						surveyed.Store(op.Path, true)
					}
					return nil
				})))
				c.Hashes, c.KeepsFilter = true, func() bool { return test.allowed }
				store, err := Open(c)
				require.NoError(t, err)
				for _, keys := range [][2]int{{0, older}, {older, older + newer}} {
					save(t, store, func(w rsm.Writer) {
						for n := keys[0]; n < keys[1]; n++ {
							w.Set(hash(n), numbered(n))
						}
					})
					time.Sleep(3 * tablesQuiet)
				}
				if test.compacted {
					require.NoError(t, store.Compact())
				}
				require.NoError(t, store.Close())
				if test.rotten {
					file, err := disk.OpenReadWrite(disk.PathJoin(c.Dir, filterFile), vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					_, err = file.WriteAt(make([]byte, 1000), 200)
					require.NoError(t, err)
					require.NoError(t, file.Close())
				}

				surveyed.Clear()
				store, err = Open(c)
				require.NoError(t, err)
				synctest.Wait()
				tables := 0
				for range surveyed.Range {
					tables++
				}
				require.Equal(t, test.surveyed, tables)
				v := store.Acquire()
				require.NotNil(t, v.base.filter)
				for n := range older + newer {
					require.Equal(t, numbered(n), v.Get(hash(n)))
				}
				v.Release()
				require.NoError(t, store.Close())
			})
		})
	}
}
