package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func randomText(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// folder is a source.FS with no subfolders.
type folder struct {
	infos  []source.FileInfo
	data   map[string]string
	fail   map[string]error
	opened atomic.Int64
}

func newFolder(count, size int) *folder {
	f, all := &folder{data: map[string]string{}}, randomText(1, count*size)
	for i := range count {
		f.write(fmt.Sprintf("file-%06d", i), all[i*size:][:size])
	}
	return f
}

func (f *folder) write(name, data string) *source.FileInfo {
	at := len(f.infos)
	if _, exists := f.data[name]; exists {
		for at = 0; f.infos[at].Name != name; at++ {
		}
	} else {
		f.infos = append(f.infos, source.FileInfo{Name: name, Mode: 0o644, Inode: uint64(at), ChangeTime: time.Unix(1, 0)})
	}
	info := &f.infos[at]
	f.data[name], info.Size, info.ChangeTime = data, int64(len(data)), info.ChangeTime.Add(time.Second)
	return info
}

func (f *folder) ReadDir(string) ([]source.FileInfo, error) { return f.infos, nil }

func (f *folder) Open(path string) (io.ReaderAt, error) {
	f.opened.Add(1)
	return strings.NewReader(f.data[path]), f.fail[path]
}

func (g *gateway) tryFolder(f *folder) (*Result, error) {
	job := g.job()
	job.Tree = source.Virtual(f)
	g.reset()
	f.opened.Store(0)
	return Run(g.t.Context(), job)
}

// backUp also checks the backup against the folder.
func (g *gateway) backUp(f *folder) *Result {
	g.t.Helper()
	result, err := g.tryFolder(f)
	require.NoError(g.t, err)
	g.requireFiles(f.data)
	require.Equal(g.t, g.backups[len(g.backups)-1].summary.LogicalBytes, result.LogicalBytes)
	return result
}

func (g *gateway) requireFiles(want map[string]string) {
	g.t.Helper()
	got := g.files()
	require.Equal(g.t, len(want), len(got))
	for path, data := range want {
		if have, ok := got[path]; !ok || have != data {
			g.t.Fatalf("%q differs: %d bytes for %d", path, len(have), len(data))
		}
	}
}

func (g *gateway) stream(ctx context.Context, r io.Reader) (*Result, error) {
	job := g.job()
	job.StreamName, job.Stream = "dump", func() (io.Reader, error) { return r, nil }
	return Run(ctx, job)
}

func (g *gateway) requireNoTrace() {
	g.t.Helper()
	require.Empty(g.t, g.backups)
	require.Empty(g.t, g.uploads)
}

func TestASmallBackupMakesFourCallsAndSendsOnlyWhatChanged(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(30, 8000)
	require.GreaterOrEqual(t, g.backUp(f).NewBytes, uint64(30*8000))
	require.Equal(t, []string{api.Begin.Name, api.Query.Name, api.Put.Name, api.Commit.Name}, g.calls)

	require.Zero(t, g.backUp(f).NewBytes)
	require.Equal(t, []string{api.Begin.Name, api.Read.Name, api.Commit.Name}, g.calls)
	require.Zero(t, f.opened.Load())

	f.write("file-000007", "a new start"+f.data["file-000007"])
	g.backUp(f)
	require.EqualValues(t, 1, f.opened.Load())
	require.LessOrEqual(t, g.queried, 3, "the parent has the file's other chunks")
}

func TestAFileIsUnchangedOnlyIfAllItsStampsAre(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(1, 100)
	g.backUp(f)
	info := &f.infos[0]
	for i, change := range []func(){
		func() { info.Inode++ },
		func() { info.ModTime = info.ModTime.Add(1) },
		func() { info.ChangeTime = info.ChangeTime.Add(1) },
		func() { info.Size-- },
		func() { info.ChangeTime = time.Now().Add(time.Hour) },
		func() {}, // that stamp was not in the past when the parent was made
	} {
		change()
		f.data[info.Name] = randomText(byte(10+i), int(info.Size))
		g.backUp(f)
	}
}

func TestParallelCutsAreThoseOfASerialPass(t *testing.T) {
	data := randomText(1, 7<<20) + string(make([]byte, 9<<20+123)) + randomText(2, 6<<20)
	for _, average := range []int{chunk.MinAverage, 64 << 10, chunk.MaxAverage} {
		g, f := newGateway(t, uint32(average)), newFolder(3, 777)
		want := g.serialEnds(data)
		f.write("file-000001", data)
		g.backUp(f)
		require.Equal(t, want, g.ends("file-000001"))
		require.Greater(t, len(g.putAt), 1, "a large upload is striped")

		result, err := g.stream(t.Context(), iotest.HalfReader(strings.NewReader(data)))
		require.NoError(t, err)
		require.Equal(t, want, g.ends("dump"))
		require.Less(t, result.NewBytes, uint64(len(data)/20))
	}
}

func TestFilesAroundTheSizeOfABatch(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(0, 0)
	for i, size := range []int{0, 1, 1<<20 - 1, 1 << 20, 1<<20 + 1, 2 << 20, 0, 512, 513} {
		f.write(fmt.Sprint(i), randomText(byte(i), size))
	}
	g.backUp(f)
	for _, data := range f.data {
		_, err := newGateway(t, 1024).stream(t.Context(), strings.NewReader(data))
		require.NoError(t, err)
	}
}

func TestALongFileIsMatchedAgainstItsEarlierVersion(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(1, 3*pageExtents*1024+5<<20)
	g.backUp(f)
	old := f.data["file-000000"]
	f.write("file-000000", old[:1<<20]+randomText(9, 10_000)+old[1<<20:50<<20]+old[51<<20:])
	g.backUp(f)
	require.Less(t, g.queried+g.drafts, 50)
}

func TestEqualChunksAreSentOnce(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(0, 0)
	for i := range 3000 {
		f.write(fmt.Sprintf("copy-%04d", i), randomText(byte(i%3), 400))
	}
	g.backUp(f)
	require.Equal(t, len(g.index), g.put+g.drafts)
	require.Equal(t, g.put, g.queried)
	require.Less(t, g.put+g.drafts, 3+20)
}

func TestStoredChunksAmongNewOnesAreNotSentAgain(t *testing.T) {
	g, stored := newGateway(t, 8<<10), randomText(2, 3<<20)
	_, err := g.stream(t.Context(), strings.NewReader(stored))
	require.NoError(t, err)
	// There is more than the buffers hold, so that answers steer the later batches.
	before, parts := len(g.index), []string{}
	for i := range 30 {
		parts = append(parts, randomText(byte(3+i), 7<<20), stored[i*100<<10:][:100<<10])
	}
	f := newFolder(0, 0)
	f.write("mixed", strings.Join(parts, ""))
	g.backUp(f)
	require.Equal(t, len(g.index)-before, g.put+g.drafts)
	require.Greater(t, g.queried, g.put+30)
}

func TestOneMoreFileInALargeFolderAddsAFewChunks(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(50_000, 10)
	g.backUp(f)
	f.write("file-012345-and-a-half", "new")
	g.backUp(f)
	require.LessOrEqual(t, g.queried+g.drafts, 4+1, "with the root")

	f.infos = f.infos[40_000:] // the join skips what is gone
	_, err := g.tryFolder(f)
	require.NoError(t, err)
	require.Zero(t, f.opened.Load())
}

func TestABackupGoesOnWithoutAParentThatCannotBeRead(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(5, 3000)
	g.backUp(f)
	delete(g.sealed, g.backups[0].root.Ref)
	g.backUp(f)
	require.EqualValues(t, 5, f.opened.Load())
}

type memoryCache struct{ values sync.Map }

func (c *memoryCache) Put(key [32]byte, value []byte) { c.values.Store(key, value) }

func (c *memoryCache) Get(key [32]byte) []byte {
	value, _ := c.values.Load(key)
	raw, _ := value.([]byte)
	return raw
}

func TestACachedParentIsNotReadAndNotReliedOn(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(3000, 10)
	job := g.job()
	job.Tree, job.Cache = source.Virtual(f), &memoryCache{}
	for range 2 {
		_, err := Run(t.Context(), job)
		require.NoError(t, err)
	}
	require.NotContains(t, g.calls, api.Read.Name)

	delete(g.sealed, g.backups[1].root.Ref)
	_, err := Run(t.Context(), job)
	require.NoError(t, err)
	g.requireFiles(f.data)
}

// shrinking lists only its first file from the second time on.
type shrinking struct {
	*folder
	listed atomic.Bool
}

func (s *shrinking) ReadDir(string) ([]source.FileInfo, error) {
	if s.listed.Swap(true) {
		return s.infos[:1], nil
	}
	return s.infos, nil
}

func TestR17_AFileThatAnFSListsAndDeniesIsNamed(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(4, 100)
	f.fail = map[string]error{"file-000001": fs.ErrNotExist}
	result, err := g.tryFolder(f)
	require.NoError(t, err)
	require.Equal(t, Counts{Files: 3, Folders: 1, LogicalBytes: 300, Unreadable: 1}, result.Counts)
	require.True(t, g.backups[0].incomplete)
}

func TestR17_LossesAreNamedAndMarked(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(4, 100)
	f.fail = map[string]error{"file-000001": fs.ErrNotExist}
	first := g.job()
	first.Tree = source.Virtual(&shrinking{folder: f})
	result, err := Run(t.Context(), first)
	require.NoError(t, err)
	require.Equal(t, Counts{Files: 3, Folders: 1, LogicalBytes: 300, Vanished: 1}, result.Counts)
	require.False(t, g.backups[0].incomplete)

	var notes []Note
	f.fail["file-000001"] = fs.ErrPermission
	f.write("file-000002", "cut short").Size = 5 << 20
	job := g.job()
	job.Tree, job.Note = source.Virtual(f), func(n Note) { notes = append(notes, Note{Kind: n.Kind, Path: n.Path}) }
	_, err = Run(t.Context(), job)
	require.NoError(t, err)
	require.Equal(t, []Note{{Kind: Unreadable, Path: "/file-000001"}, {Kind: Torn, Path: "/file-000002"}}, notes)
	require.True(t, g.backups[1].incomplete)
	require.True(t, g.entries()["file-000002"].Torn)
}

func TestR17_NoBackupIfTheOnlyFileIsUnreadable(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(1, 100)
	f.fail = map[string]error{"file-000000": fs.ErrPermission}
	_, err := g.tryFolder(f)
	require.ErrorIs(t, err, vault.Failed)
	require.ErrorContains(t, err, "file-000000")
	g.requireNoTrace()
}

func TestR17_ABrokenStreamCommitsNothing(t *testing.T) {
	for _, size := range []int{0, 10, 1 << 20, 3<<20 + 5} {
		for _, failure := range []error{io.ErrUnexpectedEOF, fmt.Errorf("connection: %w", io.EOF), vault.Unknown} {
			g := newGateway(t, 1024)
			_, err := g.stream(t.Context(), io.MultiReader(strings.NewReader(randomText(1, size)), iotest.ErrReader(failure)))
			require.Equal(t, vault.Failed, vault.KindOf(err))
			g.requireNoTrace()
		}
	}
}

func TestR17_AnInputThatHasTurnedEmptyIsRefused(t *testing.T) {
	g := newGateway(t, 1024)
	_, err := g.stream(t.Context(), strings.NewReader("data"))
	require.NoError(t, err)
	_, err = g.stream(t.Context(), strings.NewReader(""))
	require.ErrorContains(t, err, "--allow-empty")
	_, err = g.tryFolder(newFolder(0, 0))
	require.ErrorContains(t, err, "--allow-empty")
	require.Len(t, g.backups, 1)

	job := g.job()
	job.Tree, job.AllowEmpty = source.Virtual(newFolder(0, 0)), true
	_, err = Run(t.Context(), job)
	require.NoError(t, err)
}

func TestR12_ASilentStreamKeepsItsUploadAndCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, 1024)
		g.renewEvery, g.wantCheckpoint = time.Second, true
		r, w := io.Pipe()
		data := randomText(1, 3<<20)
		go func() {
			_, _ = io.WriteString(w, data)
			time.Sleep(time.Minute + time.Second/2)
			_ = w.Close()
		}()
		_, err := g.stream(t.Context(), r)
		require.NoError(t, err)
		require.Equal(t, 60, g.checkpoints)
		g.requireFiles(map[string]string{"dump": data})
	})
}

func TestR12_CheckpointsComeBetweenOtherCalls(t *testing.T) {
	g := newGateway(t, 1024)
	g.renewEvery, g.wantCheckpoint = minRenewal, true
	g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
		if method == api.Put.Name {
			time.Sleep(3 * minRenewal)
		}
		return serve()
	}
	job, f := g.job(), newFolder(2000, 4000)
	job.Tree = source.Virtual(f)
	_, err := Run(t.Context(), job)
	require.NoError(t, err)
	g.locked(func() {
		g.requireFiles(f.data)
		require.Positive(t, g.checkpoints)
	})
}

func TestAnUploadThatTimedOutFailsAsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, 1024)
		g.renewEvery = time.Second
		r, w := io.Pipe()
		defer func() { _ = w.Close() }()
		time.AfterFunc(time.Minute, func() { g.locked(func() { clear(g.uploads) }) })
		_, err := g.stream(t.Context(), r)
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
	})
}

func TestAnInterruptedBackupAbortsAndIsNotSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, data := newGateway(t, 1024), randomText(1, 4<<20)
		silent, w := io.Pipe()
		time.AfterFunc(time.Minute, func() { _ = w.Close() }) // the backup waits for its Read
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, interrupt)
		_, err := g.stream(ctx, io.MultiReader(strings.NewReader(data), silent))
		require.ErrorIs(t, err, context.Canceled)
		g.requireNoTrace()

		result, err := g.stream(t.Context(), strings.NewReader(data))
		require.NoError(t, err)
		require.Less(t, result.NewBytes, uint64(len(data)/20))
	})
}

func TestCallsThatFailOrLoseTheirAnswersAreRepeatedElsewhere(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(3000, 3000)
	var count atomic.Int64
	g.around = func(_ context.Context, node vault.NodeID, _ string, serve func() error) error {
		switch n := count.Add(1); {
		case node == 2:
			return vault.Unavailable
		case n%3 == 0:
			return vault.Busy
		case n%4 == 0:
			return errors.Join(vault.Unknown, serve())
		}
		return serve()
	}
	require.Positive(t, g.backUp(f).Retries)
	require.Len(t, g.backups, 1)
}

func TestOnlyAnUnansweredCommitIsUnknown(t *testing.T) {
	type outcome struct {
		served bool
		err    error
	}
	lost, unsent := outcome{true, vault.Unknown}, outcome{false, vault.Unknown}
	for name, c := range map[string]struct {
		method  string
		tries   []outcome // the last repeats
		noAbort bool
		want    vault.Kind
	}{
		"begin":                   {api.Begin.Name, []outcome{unsent}, false, vault.Unavailable},
		"begin, then ended":       {api.Begin.Name, []outcome{unsent, {false, vault.NotFound}, {true, nil}}, false, 0},
		"begin always ended":      {api.Begin.Name, []outcome{{false, vault.NotFound}}, false, vault.Unavailable},
		"query":                   {api.Query.Name, []outcome{lost}, false, vault.Unavailable},
		"put":                     {api.Put.Name, []outcome{lost}, false, vault.Unavailable},
		"always busy":             {api.Put.Name, []outcome{{false, vault.Busy}}, false, vault.Unavailable},
		"full":                    {api.Put.Name, []outcome{{false, vault.Full}}, false, vault.Full},
		"commit refused":          {api.Commit.Name, []outcome{{false, vault.Unavailable}}, false, vault.Unavailable},
		"hello":                   {api.Hello.Name, []outcome{lost}, false, vault.Unavailable},
		"save refused":            {api.Save.Name, []outcome{{false, vault.Unavailable}}, false, vault.Unavailable},
		"save needs an upload":    {api.Save.Name, []outcome{{false, vault.Stale}}, false, 0},
		"save's answer lost once": {api.Save.Name, []outcome{lost, {true, nil}}, false, 0},
		"save's always lost":      {api.Save.Name, []outcome{lost}, false, 0},
		"save always unsent":      {api.Save.Name, []outcome{unsent}, false, vault.Unavailable},
		"save lost, then cut off": {api.Save.Name, []outcome{lost, {false, vault.Unavailable}}, true, vault.Unknown},
		"save lost, then stale":   {api.Save.Name, []outcome{lost, {false, vault.Stale}}, false, 0},
		"stale, and cut off":      {api.Save.Name, []outcome{lost, {false, vault.Stale}}, true, vault.Unknown},
		"answer lost once":        {api.Commit.Name, []outcome{lost, {true, nil}}, false, 0},
		"answer always lost":      {api.Commit.Name, []outcome{lost}, false, vault.Unknown},
		"lost, then cut off":      {api.Commit.Name, []outcome{lost, {false, vault.Unavailable}}, true, vault.Unknown},
		"lost, then full":         {api.Commit.Name, []outcome{lost, {false, vault.Full}, {true, nil}}, false, 0},
		"unsent, then full":       {api.Commit.Name, []outcome{unsent, {false, vault.Full}, {true, nil}}, false, vault.Full},
		"lost, full, and cut off": {api.Commit.Name, []outcome{lost, {false, vault.Full}}, true, vault.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newGateway(t, 1024)
				g.takesSaves = c.method == api.Hello.Name || c.method == api.Save.Name
				g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) (err error) {
					if method == api.Abort.Name && c.noAbort {
						return vault.Unavailable
					}
					if method != c.method {
						return serve()
					}
					try := c.tries[0]
					if c.tries = c.tries[min(1, len(c.tries)-1):]; try.served {
						err = serve()
					}
					return errors.Join(try.err, err)
				}
				_, err := g.tryFolder(newFolder(2, 100))
				switch require.Equal(t, c.want, vault.KindOf(err), "%v", err); c.want {
				case 0:
					require.Len(t, g.backups, 1)
				case vault.Unknown:
					require.ErrorContains(t, err, g.backups[0].id.String())
				default:
					g.requireNoTrace()
				}
			})
		})
	}
}

// onBothPaths runs a test with each of the calls that commit a backup.
func onBothPaths(t *testing.T, test func(t *testing.T, commit string)) {
	for _, commit := range []string{api.Commit.Name, api.Save.Name} {
		t.Run(commit, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, commit) }) })
	}
}

func TestAnUnansweredCommitIsSettledEvenIfTheAbortIsSlow(t *testing.T) {
	onBothPaths(t, func(t *testing.T, commit string) {
		g, refusals := newGateway(t, 1024), []error{vault.Unknown, vault.Stale}
		g.takesSaves = commit == api.Save.Name
		g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) (err error) {
			if method == api.Abort.Name {
				time.Sleep(2 * farewell)
			}
			if method == commit && len(refusals) > 0 {
				err, refusals = refusals[0], refusals[1:]
				return err
			}
			return serve()
		}
		if g.takesSaves {
			g.backUp(newFolder(2, 100))
			require.Len(t, g.backups, 1)
			return
		}
		_, err := g.stream(t.Context(), strings.NewReader("dump"))
		require.Equal(t, vault.Stale, vault.KindOf(err), "the refusal is known to be final")
		require.Empty(t, g.backups)
	})
}

func TestAnUnansweredCommitIsSettledWhenTheAbortFindsItMade(t *testing.T) {
	onBothPaths(t, func(t *testing.T, commit string) {
		g, commits := newGateway(t, 1024), 0
		g.takesSaves = commit == api.Save.Name
		g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
			switch method {
			case api.Abort.Name:
				return vault.Errorf(vault.Failed, "it has been committed")
			case commit:
				if commits++; commits == 1 { // its gateway dies before it answers
					return errors.Join(vault.Unknown, serve())
				} else if commits == 2 { // the next lags, and has another parent in mind
					return vault.Stale
				}
			}
			return serve()
		}
		g.backUp(newFolder(2, 100))
		require.Len(t, g.backups, 1)
	})
}

func TestR24_AnErasedBackupThatMayHaveBeenParkedIsNotCalledSaved(t *testing.T) {
	for _, park := range []bool{false, true} {
		g := newGateway(t, 1024)
		g.erasesAtOnce = true
		job := g.job()
		job.Tree, job.Park = source.Virtual(newFolder(2, 100)), park
		_, err := Run(t.Context(), job)
		if park {
			require.ErrorIs(t, err, vault.Unknown)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestAFailedPutStopsALargeBackupCleanly(t *testing.T) {
	g, f := newGateway(t, 1024), newFolder(3, 20<<20)
	var puts atomic.Int64
	g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
		if method == api.Put.Name && puts.Add(1) == 5 {
			return vault.Full
		}
		return serve()
	}
	_, err := g.tryFolder(f)
	require.ErrorIs(t, err, vault.Full)
	g.requireNoTrace()
}

func TestTheRateLimitHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGateway(t, 64<<10), time.Now()
		job := g.job()
		job.StreamName, job.BytesPerSecond = "dump", 100_000
		job.Stream = func() (io.Reader, error) { return bytes.NewBufferString(randomText(1, 2_000_000)), nil }
		_, err := Run(t.Context(), job)
		require.NoError(t, err)
		require.InDelta(t, 20, time.Since(began).Seconds(), 0.5) // the bubble's clock
	})
}

// BenchmarkSmallBackup is a server's night: 30 files, 120 KB, two of them changed.
// It leaves out the time that the stand-in gateway takes.
func BenchmarkSmallBackup(b *testing.B) {
	g, f := newGateway(b, 1024), newFolder(30, 4000)
	var serving time.Duration
	g.takesSaves = true
	g.around = func(_ context.Context, _ vault.NodeID, _ string, serve func() error) error {
		defer func(began time.Time) { serving += time.Since(began) }(time.Now())
		return serve()
	}
	job := g.job()
	job.Tree, job.Cache = source.Virtual(f), &memoryCache{}
	b.ReportAllocs()
	for night := 0; b.Loop(); night++ {
		for _, name := range []string{f.infos[night%15].Name, f.infos[15+night%15].Name} {
			f.write(name, fmt.Sprintf("%900d", night)+f.data[name][900:])
		}
		if _, err := Run(b.Context(), job); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64((b.Elapsed()-serving).Microseconds())/float64(b.N), "client-µs/op")
}

func TestAFolderWhoseChunksWereReclaimedMeanwhileIsSavedAgain(t *testing.T) {
	onBothPaths(t, func(t *testing.T, commit string) {
		g, refused := newGateway(t, 1024), false
		g.takesSaves = commit == api.Save.Name
		g.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
			if method == commit && !refused {
				refused = true
				return vault.Stale
			}
			return serve()
		}
		g.backUp(newFolder(2, 100))
		require.Len(t, g.backups, 1)
	})
}
