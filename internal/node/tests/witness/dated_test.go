package witness_test

import (
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// takenAt dates a backup to an hour of a day, counted from one that is long past.
func takenAt(day, hour int) client.BackupOptions {
	start := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -90)
	return client.BackupOptions{Taken: start.AddDate(0, 0, day).Add(time.Duration(hour) * time.Hour)}
}

func TestEX4_ADatedDumpThatWasCutOffTakesNoDayFromTheWholeOne(t *testing.T) {
	atBothLevels(t, &client.PolicyTier{Keep: 100, LockYears: 1}, func(t *testing.T, w ward) {
		cut := w.save(nodetest.Noise(1, 100), takenAt(0, 1))
		whole := w.save(nodetest.Noise(2, 9000), takenAt(0, 2))
		spare := w.save(nodetest.Noise(3, 9000), takenAt(0, 3))
		last := w.save(nodetest.Noise(4, 9000), takenAt(1, 1))
		require.Equal(t, ids{cut, whole, last}, w.left())
		require.NotZero(t, w.Describe("west", whole).LockedUntil)
		require.NotContains(t, w.Saved("east"), spare)
	})
}

// unreadable is a tree of which some files cannot be opened.
type unreadable struct {
	*nodetest.Ward
	files map[string]bool
}

func (u unreadable) Open(file string) (io.ReaderAt, error) {
	if u.files[file] {
		return nil, fs.ErrPermission
	}
	return u.Ward.Open(file)
}

func unableToRead(file string) client.Input {
	return client.FromFS(unreadable{&nodetest.Ward{Files: []string{"a", "b", "c", "never"}}, map[string]bool{file: true, "never": true}})
}

func TestEX4_TheOnlyDatedCopyOfAFileStaysInWhateverOrderTheyCome(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		last := w.saveIncomplete(unableToRead("b"), takenAt(4, 0))
		w.saveIncomplete(unableToRead("b"), takenAt(3, 0))
		good := w.saveIncomplete(unableToRead(""), takenAt(2, 0))
		w.saveIncomplete(unableToRead(""), takenAt(1, 0))
		w.saveIncomplete(unableToRead("b"), takenAt(0, 0))
		require.Equal(t, ids{good, last}, w.left())
		require.Equal(t, ids{w.saveIncomplete(unableToRead(""), full)}, w.left())
	})
}
