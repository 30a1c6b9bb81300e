package lsm

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// large takes any store for one that is too large to survey before it opens.
func large(fs vfs.FS) Config {
	c := config(fs)
	c.smallBytes, c.FlushBytes = 1, 1<<30
	return c
}

func numbered(n int) []byte { return fmt.Appendf(nil, "key%06d", n) }

func save(t testing.TB, s *Store, change func(rsm.Writer)) {
	w := s.Begin()
	change(w)
	w.Publish()
	require.NoError(t, s.Save(new(sync.Mutex)))
}

func fill(t *testing.T, fs vfs.FS, keys int) {
	store, err := Open(large(fs))
	require.NoError(t, err)
	save(t, store, func(w rsm.Writer) {
		for n := range keys {
			w.Set(numbered(2*n), numbered(n))
		}
	})
	require.NoError(t, store.Close())
}

func awaitSurvey(s *Store) {
	for s.Surveying() {
		runtime.Gosched()
	}
}

func calledBy(function string) bool {
	stack := make([]byte, 16<<10)
	return strings.Contains(string(stack[:runtime.Stack(stack, false)]), function)
}

// heldBack stops a survey at its tenth read, until resume is called.
func heldBack(fs vfs.FS) (_ vfs.FS, reached <-chan struct{}, resume func()) {
	var reads atomic.Int64
	stopped, resumed := make(chan struct{}), make(chan struct{})
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && calledBy("(*Store).readFile") && reads.Add(1) == 10 {
			close(stopped)
			<-resumed
		}
		return nil
	})), stopped, func() { close(resumed) }
}

func TestALargeStoreServesWhileItIsSurveyedAndItsFilterMissesNoKey(t *testing.T) {
	const keys = 20_000
	mem := vfs.NewMem()
	fill(t, mem, keys)
	fs, reached, resume := heldBack(mem)
	store, err := Open(large(fs))
	require.NoError(t, err)
	<-reached
	save(t, store, func(w rsm.Writer) {
		require.Equal(t, numbered(keys-1), w.Get(numbered(2*(keys-1))))
		w.Set(numbered(1), numbered(1))
		w.Set([]byte("another table"), numbered(1))
		w.Delete(numbered(0))
	})
	require.NoError(t, store.Compact()) // so that the survey must go on to other files
	resume()
	awaitSurvey(store)

	version, passed := store.Acquire(), 0
	require.Nil(t, version.Get(numbered(0)))
	for n := 1; n < keys; n++ {
		present, absent := store.layout.seek(numbered(2*n)), store.layout.seek(numbered(2*n+1))
		require.True(t, version.base.filter.mayHold(&present))
		if version.base.filter.mayHold(&absent) {
			passed++
		}
	}
	require.Less(t, passed, keys/50)
	require.NotNil(t, version.Get(numbered(1)))
	require.NotNil(t, version.Get([]byte("another table")))
	version.Release()
	require.NoError(t, store.Close())
}

func TestASurveyMissesNoKeyOfAStateThatCameMeanwhile(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, 20_000)
	fs, reached, resume := heldBack(mem)
	store, err := Open(large(fs))
	require.NoError(t, err)
	<-reached
	stage, err := store.Stage()
	require.NoError(t, err)
	require.NoError(t, stage.Put([][]byte{[]byte("new")}, [][]byte{[]byte("state")}))
	require.NoError(t, stage.Install(Point{Index: 2}))
	resume()
	awaitSurvey(store)
	version := store.Acquire()
	require.Equal(t, "state", string(version.Get([]byte("new"))))
	require.Equal(t, []string{"new=state"}, pairs(version, nil, nil))
	version.Release()
	require.NoError(t, store.Close())
}

func TestR16_RotInALargeStoreFailsItAndTheNextOpenRefusesIt(t *testing.T) {
	fs := vfs.NewCrashableMem()
	fill(t, fs, 20_000)
	names, err := fs.List("/state")
	require.NoError(t, err)
	table := "/state/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }))
	file, err := fs.OpenReadWrite(table, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("rot"), 100<<10)
	require.NoError(t, err)
	require.NoError(t, file.Sync())

	store, err := Open(large(fs))
	if err == nil { // or else the survey was quicker than Open
		<-store.Failed()
		err = store.Err()
	}
	require.Equal(t, vault.Damaged, vault.KindOf(err))
	_, err = Open(large(fs.CrashClone(vfs.CrashCloneCfg{})))
	require.Equal(t, vault.Damaged, vault.KindOf(err))
}

func TestAStoreThatWasSuspectedInVainOpens(t *testing.T) {
	fs := vfs.NewMem()
	fill(t, fs, 100)
	(&Store{config: large(fs)}).suspect()
	store, err := Open(large(fs))
	require.NoError(t, err)
	require.NotNil(t, store.current.Load().base.filter)
	require.NoError(t, store.Close())
	_, err = fs.Stat("/state/" + suspectFile)
	require.Error(t, err)
}

// A layer's keys that follow the damage must not be yielded as if nothing came between.
func TestAScanEndsAtAnErrorOfTheDisk(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, 20_000)
	var broken atomic.Bool
	config := config(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpFileReadAt {
			return errorfs.ErrInjected
		}
		return nil
	})))
	config.OnError = func(error) {}
	store, err := Open(config)
	require.NoError(t, err)
	save(t, store, func(w rsm.Writer) { w.Set(numbered(1), numbered(1)); w.Set(numbered(50_000), numbered(1)) })
	require.NoError(t, store.Compact()) // nothing is cached of the new files
	w := store.Begin()
	w.Set([]byte("last"), []byte("in memory"))
	broken.Store(true)
	require.Error(t, w.Each(nil, nil, func(key, _ []byte) bool { require.NotEqual(t, "last", string(key)); return true }))
	w.Release()
	require.NoError(t, store.Close())
}
