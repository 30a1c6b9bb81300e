package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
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

// Repair gives the key a new secret, whose shards go with the wrong disks. The right ones have only the old secret's.
// From level 3 on those would open the key.
func TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisksIsListedAsCopying(t *testing.T) {
	beforeUpgrade := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel - 1) }
	nodetest.WithSteeredMap(t, 1, beforeUpgrade, func(t *testing.T, s *nodetest.Steered) {
		five := s.Site(0)[:5]
		s.Save("east", "before")
		old := s.CopyDisks(five)
		later := s.Save("east", "afterwards")
		own := s.CopyDisks(five)
		s.PutBack(five, old)
		s.Boot(five)
		s.Healthy()
		s.Halt(s.Site(1))
		s.PutBack(five, own)
		s.BootAndSettle(five)
		require.Equal(t, []client.BackupID{later}, requireTrueRows(t, s, 2))
		requireAllRepaired(t, s, 2)
	})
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
