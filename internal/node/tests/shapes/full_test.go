//go:build unix

package shapes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAFullClusterTakesBackupsOnceACellIsAdded(t *testing.T) {
	for _, catalogs := range []uint32{1, 2} {
		t.Run(fmt.Sprint(catalogs, " catalogs"), func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CatalogCells = catalogs }, func(t *testing.T, s *nodetest.Steered) {
				save := fillAndAddCell(t, s)
				for range 2 { // the nodes forget which cell is full
					time.Sleep(time.Minute)
					for _, size := range []int{200 << 10, 200 << 10, 200 << 10, 2 << 20, 2 << 20} {
						id, err := save(size)
						require.NoError(t, err)
						require.NoError(t, s.ReadAt("west", id))
					}
				}
				status, err := s.Client("").Status(t.Context())
				require.NoError(t, err)
				require.True(t, status.Writable)
				require.Equal(t, []int{0}, status.Sites[0].FullCells)
			})
		})
	}
}

// fillAndAddCell returns a function that makes a backup of so many bytes.
func fillAndAddCell(t *testing.T, s *nodetest.Steered) func(size int) (client.BackupID, error) {
	s.Halt(s.Machines)
	for _, m := range s.Machines {
		m.Config.Capacity = 400 << 10
	}
	s.BootAndSettle(s.Machines)
	var seed uint64
	save := func(size int) (client.BackupID, error) {
		seed++
		saved, err := s.Client("").Backup(t.Context(), nodetest.Noise(seed, size), client.BackupOptions{Source: fmt.Sprint("db-", seed)})
		if err != nil {
			return client.BackupID{}, err
		}
		return saved.ID, nil
	}
	var err error
	for err == nil {
		_, err = save(200 << 10)
	}
	require.ErrorIs(t, err, client.Full)

	s.Boot(slices.Concat(addCell(s)))
	s.Await("the new cell takes packs", func() bool {
		m, err := s.Client("").Shape(t.Context())
		return err == nil && m.Cells[1].TakesPacks()
	})
	return save
}

func TestABackupEndsSoonIfTheOnlyCellWithRoomIsDown(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CatalogCells = 1 }, func(t *testing.T, s *nodetest.Steered) {
		fillAndAddCell(t, s)
		time.Sleep(time.Minute) // the nodes forget which cell is full
		shape, err := s.Client("").Shape(t.Context())
		require.NoError(t, err)
		source := "db"
		for shape.CellFor(source) != 0 { // or the cell that is down would refuse to begin
			source += "x"
		}
		save := func() error {
			_, err := s.Client("").Backup(t.Context(), nodetest.Noise(0, 2<<20), client.BackupOptions{Source: source})
			return err
		}
		down := slices.DeleteFunc(slices.Clone(s.Machines), func(m *nodetest.Machine) bool {
			return m.Config.Self().SiteID() != 0 || m.Config.Self().CellID() != 1
		})[:5]
		s.Halt(down)
		began := time.Now()
		err = save()
		require.ErrorIs(t, err, client.Unavailable)
		require.ErrorContains(t, err, "cell 1")
		require.Less(t, time.Since(began), remote.MostPatience/2)

		s.BootAndSettle(down)
		require.NoError(t, save())
	})
}
