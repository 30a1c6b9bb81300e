package storage_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// requireTrueRows requires that east lists as copying just the backups that it cannot restore, and returns those.
func requireTrueRows(t *testing.T, s *nodetest.Steered, listed int) (copying []client.BackupID) {
	rows := s.ListedAt(0)
	require.Len(t, rows, listed)
	for _, row := range rows {
		err := s.ReadAt("east", row.ID)
		if row.Copying {
			require.ErrorIs(t, err, client.Unavailable, row.Source)
			copying = append(copying, row.ID)
		} else {
			require.NoError(t, err, "%s is listed as committed", row.Source)
		}
	}
	return copying
}

func requireAllRepaired(t *testing.T, s *nodetest.Steered, listed int) {
	s.Boot(s.Site(1))
	s.Healthy()
	require.Empty(t, requireTrueRows(t, s, listed))
}

// The other three keep the log whole.
func TestR8_ABackupThatFiveOldDisksLackIsListedAsCopying(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		five := s.Site(0)[:5]
		s.Save("east", "before")
		rollBack := s.Snapshot(five)
		later := s.Save("east", "afterwards")
		s.Halt(s.Site(1))
		rollBack()
		s.BootAndSettle(five)
		require.Equal(t, []client.BackupID{later}, requireTrueRows(t, s, 2))
		requireAllRepaired(t, s, 2)
	})
}

func TestF66_CellmatesThatAreJustStartingMakeNoBackupCopying(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		five := s.Site(0)[:5]
		s.Save("east", "before")
		rollBack := s.Snapshot(five)
		later := s.Save("east", "afterwards")
		s.Halt(s.Site(1))
		rollBack()
		s.BootAndSettle(five)
		var first atomic.Pointer[time.Time]
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "keys.fetch" {
				if first.CompareAndSwap(nil, new(time.Now())); time.Since(*first.Load()) < 200*time.Millisecond {
					return vault.Errorf(vault.Unavailable, "the node does not serve yet")
				}
			}
			return h.Send()
		})
		require.Equal(t, []client.BackupID{later}, requireTrueRows(t, s, 2))
	})
}

// fiveWith returns the places in east of five nodes that hold that many shards of a backup's key.
func fiveWith(s *nodetest.Steered, id client.BackupID, shards int) []int {
	var holders, others []int
	s.ViewCurrent(s.Site(0)[0], func(r rsm.Reader) {
		for place, m := range s.Site(0) {
			if slices.Contains(catalog.GetBackup(r, id).Wraps[0].Nodes, m.Config.Self().Id) {
				holders = append(holders, place)
			} else {
				others = append(others, place)
			}
		}
	})
	return slices.Concat(holders[:shards], others[:5-shards])
}

func pick[T any](all []T, places []int) (some []T) {
	for _, place := range places {
		some = append(some, all[place])
	}
	return some
}

// Repair gives the key a new secret, whose shards go with the wrong disks. The right ones have only the old secret's.
// From level 3 on, four of those open the key, however often it has been repaired meanwhile.
func TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisksIsListedAsCopying(t *testing.T) {
	for _, c := range []struct {
		level           vault.Level
		repairs, shards int
		opens           bool
	}{
		{vault.GuardLevel - 1, 1, 3, false},
		{vault.GuardLevel - 1, 1, 5, false},
		{vault.GuardLevel, 1, 4, true},
		{vault.GuardLevel, 5, 5, true},
	} {
		t.Run(fmt.Sprintf("level %d, %d repairs, %d shards", c.level, c.repairs, c.shards), func(t *testing.T) {
			atLevel := func(m *site.Map) { m.Settings.FormatLevel = uint32(c.level) }
			nodetest.WithSteeredMap(t, 1, atLevel, func(t *testing.T, s *nodetest.Steered) {
				s.Save("east", "before")
				old := make([][]*disktest.Disk, c.repairs)
				for i := range old {
					old[i] = s.CopyDisks(s.Site(0))
				}
				later := s.Save("east", "afterwards")
				places := fiveWith(s, later, c.shards)
				five := pick(s.Site(0), places)
				own := s.CopyDisks(five)
				for _, disks := range old {
					s.PutBack(five, pick(disks, places))
					s.Boot(five)
					s.Healthy()
				}
				s.Halt(s.Site(1))
				s.PutBack(five, own)
				s.BootAndSettle(five)
				if copying := requireTrueRows(t, s, 2); c.opens {
					require.Empty(t, copying)
				} else {
					require.Equal(t, []client.BackupID{later}, copying)
				}
				requireAllRepaired(t, s, 2)
			})
		})
	}
}

// oneCatalogCell puts both cells on eight hosts, so that the second holds only packs.
func oneCatalogCell(m *site.Map) {
	for i, n := range m.Nodes {
		n.Address = fmt.Sprintf("%s-%d:%d", nodetest.SiteNames[n.Site], i%8, n.Id)
	}
	m.FoundCells(len(m.Cells))
}

func TestR8_ABackupWhoseChunksAnotherCellHasLostIsListedAsCopying(t *testing.T) {
	for name, lost := range map[string]int{"five disks": 5, "the whole cell": 8} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteeredMap(t, 2, oneCatalogCell, func(t *testing.T, s *nodetest.Steered) {
				_, other := (&nodetest.Nightly{Steered: s, Folder: nodetest.Archive{FileBytes: 600 << 10}}).Spread("ward")
				listed, emptied := len(s.ListedAt(0)), other[:lost]
				s.Halt(slices.Concat(s.Site(1), emptied))
				for _, m := range emptied {
					m.Disk = disktest.New()
				}
				s.BootAndSettle(emptied)
				require.NotEmpty(t, requireTrueRows(t, s, listed))
			})
		})
	}
}

func TestR8_NodesThatAreOnlyDownMakeNoBackupCopying(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "ward")
		s.Halt(slices.Concat(s.Site(1), s.Site(0)[:3]))
		time.Sleep(nodetest.SettleTime)
		require.False(t, s.ListedAt(0)[0].Copying)
	})
}
