package oldcells_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// remembering is a machine that keeps its cache, and a cluster whose images lack its last backup.
type remembering struct {
	*nodetest.Steered
	cache           client.Cache
	monday, tuesday client.BackupID
	images          []*disktest.Disk // of all machines, with their marks
}

func (r *remembering) machine() *client.Client {
	return r.ClientWith(client.Options{Cache: r.cache, Network: &r.Network})
}

func (r *remembering) save(source string) client.BackupID {
	saved, err := r.machine().Backup(r.T.Context(), nodetest.Text("record"), client.BackupOptions{Source: source})
	require.NoError(r.T, err)
	return saved.ID
}

func (r *remembering) requireLatest(want client.BackupID) {
	latest, err := r.machine().Resolve(r.T.Context(), client.Latest, "ward")
	require.NoError(r.T, err)
	require.Equal(r.T, want, latest)
	require.NoError(r.T, r.machine().WriteTar(r.T.Context(), io.Discard, want, client.ReadOptions{}, nil))
}

func (r *remembering) requireRefusal() {
	_, err := r.machine().Resolve(r.T.Context(), client.Latest, "ward")
	require.ErrorIs(r.T, err, client.Unavailable)
	require.ErrorContains(r.T, err, "accept-old")
	require.ErrorIs(r.T, r.machine().WriteTar(r.T.Context(), io.Discard, r.monday, client.ReadOptions{}, nil), client.Unavailable)
}

// eastGoesBack starts east alone, from the images.
func (r *remembering) eastGoesBack() {
	r.Halt(r.Site(1))
	r.PutBack(r.Site(0), r.images)
	r.BootAndSettle(r.Site(0))
}

func withRemembering(t *testing.T, cache client.Cache, test func(*testing.T, *remembering)) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		r := &remembering{Steered: s, cache: cache}
		r.monday = r.save("ward")
		r.images = s.CopyDisks(s.Machines)
		_, err := s.Client("").Erase(t.Context(), r.monday)
		require.NoError(t, err)
		r.tuesday = r.save("ward")
		test(t, r)
	})
}

func TestR16_AClientRefusesALoneSiteThatLacksItsLastBackup(t *testing.T) {
	withRemembering(t, new(nodetest.MapCache), func(t *testing.T, r *remembering) {
		r.eastGoesBack()
		r.requireRefusal()
		for _, err := range r.machine().List(t.Context(), "") {
			require.ErrorIs(t, err, client.Unavailable)
		}
		r.Boot(r.Site(1))
		r.Healthy()
		r.requireLatest(r.tuesday)
	})
}

func TestR16_AClientReadsFromALoneSiteThatHasItsLastBackupOrItsTombstone(t *testing.T) {
	withRemembering(t, new(nodetest.MapCache), func(t *testing.T, r *remembering) {
		_, err := r.Client("").Erase(t.Context(), r.save("other"))
		require.NoError(t, err)
		r.Halt(r.Machines)
		r.BootAndSettle(r.Site(0))
		r.requireLatest(r.tuesday)
	})
}

// The word is given from another machine, for a cell whose marks show no loss, by clocks that are behind the backup's date.
func TestR16_AcceptOldEndsAClientsRefusal(t *testing.T) {
	withRemembering(t, new(nodetest.MapCache), func(t *testing.T, r *remembering) {
		r.Skew(r.Machines, -10*time.Minute)
		r.eastGoesBack()
		r.requireRefusal()
		_, err := r.Client("").AcceptOld(t.Context(), "east", "west is destroyed")
		require.NoError(t, err)
		r.requireLatest(r.monday)
		require.Equal(t, 1, r.Recorded("east", "accept-old"))
	})
}

func TestR16_AcceptOldCoversEarlierBackupsForGoodAndNoLaterOne(t *testing.T) {
	withRemembering(t, new(nodetest.MapCache), func(t *testing.T, r *remembering) {
		east, west := r.Site(0), r.Site(1)
		r.eastGoesBack()
		_, err := r.Client("").AcceptOld(t.Context(), "east", "both were restored from tape")
		require.NoError(t, err)
		for i, m := range west {
			m.Disk = r.images[len(east)+i]
		}
		r.BootAndSettle(west)
		r.Healthy()
		r.Halt(r.Machines)
		r.BootAndSettle(west)
		r.requireLatest(r.monday)

		r.Boot(east)
		r.Healthy()
		r.images = r.CopyDisks(east)
		r.save("ward")
		r.eastGoesBack()
		r.requireRefusal()
	})
}

// tornCache gives back all but the last byte of each value.
type tornCache struct{ nodetest.MapCache }

func (c *tornCache) Put(key [32]byte, value []byte) {
	c.MapCache.Put(key, value[:max(len(value)-1, 0)])
}

func TestR16_ATornNoteOfABackupRefusesNothing(t *testing.T) {
	withRemembering(t, new(tornCache), func(_ *testing.T, r *remembering) {
		r.Halt(r.Machines)
		r.BootAndSettle(r.Site(0))
		r.requireLatest(r.tuesday)
	})
}
