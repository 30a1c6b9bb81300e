//go:build unix

package absence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// keepKeysApart restarts machines with a key_dir.
func keepKeysApart(s *nodetest.Steered, machines []*nodetest.Machine) {
	s.Halt(machines)
	for _, m := range machines {
		m.Config.KeyDir = nodetest.ApartKeyDir
	}
	s.Boot(machines)
	s.Healthy()
}

// Without marks nothing shows that the data is old, so the cell serves from it.
func TestR14_AStartOnOldDataDestroysNoKeyOfALaterBackup(t *testing.T) {
	t.Parallel()
	for name, bothOld := range map[string]bool{"alone": false, "beside a twin that is as old": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				started := s.Site(0)
				if bothOld {
					started = s.Machines
				}
				keepKeysApart(s, s.Machines)
				old := s.CopyDisks(started)
				id := s.Save("east", "records")
				s.Halt(s.Machines)

				current := s.SwapData(started, old)
				s.LoseStateFolders(started)
				s.BootAndSettle(started)
				s.Halt(started)
				s.SwapData(started, current)
				s.BootAndSettle(s.Site(0))
				require.NoError(t, s.ReadAt("east", id))
			})
		})
	}
}

// The cell is made again from its twin, which is then lost. The disks that were not mounted must still do.
func TestR14_ARebuildLeavesTheKeysThatUnmountedDisksName(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east := s.Site(0)
		keepKeysApart(s, east)
		ids := []client.BackupID{s.Save("east", "here"), s.Save("west", "there")}
		s.Halt(east)
		disks := s.SwapData(east, nil)
		s.Boot(east)
		s.Healthy()
		time.Sleep(nodetest.SettleTime)
		status, err := s.Client("").Status(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(ids)*vault.KeyShards, status.Sites[0].KeySlots)
		s.Halt(s.Site(1))
		for _, data := range [][]*disktest.Disk{nil, disks} {
			if data != nil {
				s.Halt(east)
				s.SwapData(east, data)
				s.BootAndSettle(east)
			}
			for _, id := range ids {
				require.NoError(t, s.ReadAt("east", id))
			}
		}
	})
}

// Only the logs go back, so every disk has shards that its log does not know.
func TestR16_AStartOnOldDisksDropsNoShardOfALaterPack(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east := s.Site(0)
		old := s.CopyDisks(east)
		var ids []client.BackupID
		for source := "a"; len(ids) < 3; source += "a" {
			ids = append(ids, s.Save("east", source))
		}
		s.Halt(s.Machines)
		var current []*disktest.Disk
		for i, m := range east {
			current = append(current, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
			require.NoError(t, m.Disk.RemoveAll("/data/cell"))
			_, err := vfs.Clone(old[i], m.Disk, "/data/cell", "/data/cell", vfs.CloneSync)
			require.NoError(t, err)
		}
		s.LoseStateFolders(east)
		s.BootAndSettle(east)
		s.Halt(east)
		for i, m := range east {
			require.NoError(t, m.Disk.RemoveAll("/data/cell"))
			_, err := vfs.Clone(current[i], m.Disk, "/data/cell", "/data/cell", vfs.CloneSync)
			require.NoError(t, err)
		}
		s.BootAndSettle(east)
		for _, id := range ids {
			require.NoError(t, s.ReadAt("east", id))
		}
	})
}

func TestR16_CellsThatHaveServedDoNotStartEmptyByThemselves(t *testing.T) {
	t.Parallel()
	for name, byKeys := range map[string]bool{"by their marks": false, "by their key shards": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				if byKeys {
					keepKeysApart(s, s.Machines)
				}
				id := s.Save("east", "records")
				s.Halt(s.Machines)
				disks := s.SwapData(s.Machines, nil)
				if byKeys {
					s.LoseStateFolders(s.Machines)
				}
				s.BootAndSettle(s.Machines)
				s.RequireProblem("", "empty at both sites")
				require.ErrorIs(t, s.ReadAt("", id), client.Unavailable)

				s.Halt(s.Machines)
				s.SwapData(s.Machines, disks)
				s.Boot(s.Machines)
				s.Healthy()
				for _, name := range nodetest.SiteNames {
					require.NoError(t, s.ReadAt(name, id))
				}
			})
		})
	}
}

func TestR16_TheOperatorsWordStartsEmptyCellsAfreshAndSparesTheirKeys(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		keepKeysApart(s, s.Machines)
		id, admin := s.Save("east", "records"), s.Client("")
		s.Halt(s.Machines)
		disks := s.SwapData(s.Machines, nil)
		s.BootAndSettle(s.Site(0))
		_, err := admin.StartAfresh(t.Context(), "east", "west may have it all")
		require.ErrorIs(t, err, client.Unavailable)
		s.BootAndSettle(s.Site(1))
		_, err = admin.AcceptOld(t.Context(), "east", "the word for old disks")
		require.ErrorContains(t, err, "--afresh")

		cells, err := admin.StartAfresh(t.Context(), "east", "all disks were stolen")
		require.NoError(t, err)
		require.Equal(t, []int{0}, cells)
		s.Healthy()
		s.RequireAudited("start-afresh", "all disks were stolen")
		time.Sleep(nodetest.SettleTime)
		s.Halt(s.Machines)
		s.Boot(s.Machines)
		s.Healthy()

		s.Halt(s.Machines)
		s.SwapData(s.Machines, disks)
		s.Boot(s.Machines)
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}

// The hosts were installed anew, so only the other cell knows that there was a catalog.
func TestR9_AnEmptyCatalogCellHasNoOtherCellSwept(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		_, err := s.Client("").GC(t.Context())
		require.NoError(t, err)
		first := slices.Concat(s.Site(0)[:config.MinCellNodes], s.Site(1)[:config.MinCellNodes])
		s.Halt(first)
		disks := s.SwapData(first, nil)
		s.LoseStateFolders(first)
		s.BootAndSettle(first)
		s.RequireProblem("", "empty at both sites")

		s.Halt(first)
		s.SwapData(first, disks)
		s.Boot(first)
		s.Healthy()
		require.NoError(t, s.ReadAt("", id))
	})
}

func TestR16_ATwinWithoutMarksDoesNotOpenASiteThatIsBehindItsOwn(t *testing.T) {
	for name, image := range map[string]func(*nodetest.ErasedSince, *nodetest.Machine) *disktest.Disk{
		"installed anew": func(*nodetest.ErasedSince, *nodetest.Machine) *disktest.Disk { return disktest.New() },
		"from images":    func(e *nodetest.ErasedSince, m *nodetest.Machine) *disktest.Disk { return e.Images[m] },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithErasure(t, func(t *testing.T, e *nodetest.ErasedSince) {
				e.PutBack(e.Site(0))
				for _, m := range e.Site(1) {
					m.Disk = image(e, m)
				}
				e.StartAndSettle(e.Machines)
				for _, name := range nodetest.SiteNames {
					require.ErrorIs(t, e.ReadAt(name, e.Erased), client.Unavailable)
				}
				_, err := e.Client("").AcceptOld(t.Context(), "east", "west has lost everything")
				require.NoError(t, err)
				require.NoError(t, e.Client("").WaitHealthy(t.Context(), nodetest.Patience))
				e.RestoresVictim("west", e.Kept)
			})
		})
	}
}

func TestR16_ACellThatHasForgottenABackupDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		first, old := s.Save("east", "first"), s.CopyDisks(s.Machines)
		s.Save("east", "second")
		time.Sleep(50 * time.Millisecond)
		s.Halt(s.Machines)
		s.SwapData(s.Machines, old)
		for at, name := range nodetest.SiteNames {
			s.BootAndSettle(s.Site(at))
			require.ErrorIs(t, s.ReadAt(name, first), client.Unavailable)
			s.RequireProblem(name, "lack 1 backups")
			s.Halt(s.Site(at))
		}
		s.BootAndSettle(s.Site(0))
		forgotten, err := s.Client("").AcceptOld(t.Context(), "east", "west is gone")
		require.NoError(t, err)
		require.EqualValues(t, 1, forgotten)
		require.NoError(t, s.ReadAt("east", first))
	})
}

// losePacks gives the second cell old or empty data folders at both sites, which lack a pack of the first cell's backup.
func losePacks(s *nodetest.Steered, emptied bool) {
	second := slices.Concat(s.Site(0)[config.MinCellNodes:], s.Site(1)[config.MinCellNodes:])
	packs := func() (count uint64) {
		time.Sleep(time.Second)
		s.View(second[0], func(r rsm.Reader) { count = packdir.Sum(r).Packs })
		return count
	}
	source := "a"
	for s.Save("", source).Cell() != 0 { // so that no mark of the second cell counts a commit
		source += "a"
	}
	old := s.CopyDisks(second)
	for i, before := uint64(0), packs(); packs() == before; i++ {
		_, err := s.Client("").Backup(s.T.Context(), nodetest.Noise(i, 2<<20), client.BackupOptions{Source: source})
		require.NoError(s.T, err)
	}
	if s.Halt(second); emptied {
		old = nil
	}
	s.SwapData(second, old)
	s.BootAndSettle(second)
}

func TestR16_ACellOfPacksThatIsOldOrEmptyAtBothSitesWaitsAndThenShowsItsLoss(t *testing.T) {
	t.Parallel()
	for problem, emptied := range map[string]bool{"packs. Bring": false, "empty at both sites": true} {
		t.Run(problem, func(t *testing.T) {
			nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
				losePacks(s, emptied)
				s.RequireProblem("", problem)
				var err error
				if emptied {
					_, err = s.Client("").StartAfresh(t.Context(), "east", "the disks are gone")
				} else {
					_, err = s.Client("").AcceptOld(t.Context(), "east", "the disks are gone")
				}
				require.NoError(t, err)
				time.Sleep(nodetest.SettleTime)
				status, err := s.Client("").Status(t.Context())
				require.NoError(t, err)
				for _, at := range status.Sites {
					require.Positive(t, at.LostPacks, at.Name)
				}
			})
		})
	}
}

// A word that stayed in the log would excuse the next loss too.
func TestR16_TheOperatorsWordCoversOneLoss(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for range 2 {
			old := s.CopyDisks(s.Machines)
			s.Save("east", "records")
			time.Sleep(time.Second)
			s.Halt(s.Machines)
			s.SwapData(s.Machines, old)
			s.BootAndSettle(s.Machines)
			forgotten, err := s.Client("").AcceptOld(t.Context(), "west", "both were restored from tape")
			require.NoError(t, err)
			require.EqualValues(t, 1, forgotten)
			s.Healthy()
			time.Sleep(nodetest.SettleTime)
		}
	})
}

func TestR8_AnEmptiedCellIsRebuiltThoughItsTwinNeverHeardOfItsLastCommit(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "first")
		s.Steer(func(h *nodetest.HeldCall) error {
			if sent, ok := h.Request.(*catalog.Command); ok && h.FromSite(0) && sent.GetBatch().GetCommands()[0].GetDecide() != nil {
				return h.Until(nil)
			}
			return h.Send()
		})
		go s.Client("east").Backup(t.Context(), nodetest.Noise(2, 9<<10), client.BackupOptions{Source: "second"}) //nolint:errcheck // it never hears
		s.Await("the home has logged the commit", func() (logged bool) {
			s.View(s.Site(0)[0], func(r rsm.Reader) { logged = catalog.CountUndecided(r).Commits > 0 })
			return logged
		})
		time.Sleep(2 * time.Second)
		s.Halt(s.Machines)
		s.Steer(nil)
		s.SwapData(s.Site(0), nil)
		s.Boot(s.Machines)
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}
