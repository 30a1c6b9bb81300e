//go:build unix

package node_test

import (
	"slices"
	"strings"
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
)

const apartKeyDir = "/keys"

// keepKeysApart restarts machines with a key_dir.
func (s *steered) keepKeysApart(machines []*machine) {
	s.halt(machines)
	for _, m := range machines {
		m.config.KeyDir = apartKeyDir
	}
	s.boot(machines)
	s.healthy()
}

// swapData gives halted machines the data folders of other disks, or with nil empty ones, and returns their own.
// Their state and key folders stay as they are.
func (s *steered) swapData(machines []*machine, data []*disktest.Disk) (unmounted []*disktest.Disk) {
	for i, m := range machines {
		next := disktest.New()
		if data != nil {
			next = data[i].CrashClone(vfs.CrashCloneCfg{})
		}
		for _, dir := range []string{stateDir, apartKeyDir} {
			require.NoError(s.t, next.RemoveAll(dir))
			_, err := vfs.Clone(m.disk, next, dir, dir, vfs.CloneSync)
			require.NoError(s.t, err)
		}
		unmounted, m.disk = append(unmounted, m.disk), next
	}
	return unmounted
}

// copyDisks restarts machines, and returns their disks as they were in between.
func (s *steered) copyDisks(machines []*machine) (copies []*disktest.Disk) {
	s.halt(machines)
	for _, m := range machines {
		copies = append(copies, m.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	s.boot(machines)
	s.healthy()
	return copies
}

func (s *steered) loseStateFolders(machines []*machine) {
	for _, m := range machines {
		require.NoError(s.t, m.disk.RemoveAll(stateDir))
	}
}

func (s *steered) bootAndSettle(machines []*machine) {
	s.boot(machines)
	time.Sleep(settleTime)
}

func (s *steered) requireProblem(siteName, text string) {
	status, err := s.client(siteName).Status(s.t.Context())
	require.NoError(s.t, err)
	require.Contains(s.t, strings.Join(status.Problems, "\n"), text)
}

func (s *steered) requireAudited(action, detail string) {
	require.True(s.t, slices.ContainsFunc(collect(s.t, s.client("").Audit(s.t.Context())), func(entry *client.AuditEvent) bool {
		return entry.Action == action && strings.Contains(entry.Detail, detail)
	}))
}

// Without marks nothing shows that the data is old, so the cell serves from it.
func TestR14_AStartOnOldDataDestroysNoKeyOfALaterBackup(t *testing.T) {
	t.Parallel()
	for name, bothOld := range map[string]bool{"alone": false, "beside a twin that is as old": true} {
		t.Run(name, func(t *testing.T) {
			withSteered(t, 1, func(t *testing.T, s *steered) {
				started := s.site(0)
				if bothOld {
					started = s.machines
				}
				s.keepKeysApart(s.machines)
				old := s.copyDisks(started)
				id := s.save("east", "records")
				s.halt(s.machines)

				current := s.swapData(started, old)
				s.loseStateFolders(started)
				s.bootAndSettle(started)
				s.halt(started)
				s.swapData(started, current)
				s.bootAndSettle(s.site(0))
				require.NoError(t, s.readAt("east", id))
			})
		})
	}
}

// The cell is made again from its twin, which is then lost. The disks that were not mounted must still do.
func TestR14_ARebuildLeavesTheKeysThatUnmountedDisksName(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east := s.site(0)
		s.keepKeysApart(east)
		ids := []client.BackupID{s.save("east", "here"), s.save("west", "there")}
		s.halt(east)
		disks := s.swapData(east, nil)
		s.boot(east)
		s.healthy()
		time.Sleep(settleTime)
		status, err := s.client("").Status(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(ids)*vault.TotalShards, status.Sites[0].KeySlots)
		s.halt(s.site(1))
		for _, data := range [][]*disktest.Disk{nil, disks} {
			if data != nil {
				s.halt(east)
				s.swapData(east, data)
				s.bootAndSettle(east)
			}
			for _, id := range ids {
				require.NoError(t, s.readAt("east", id))
			}
		}
	})
}

// Only the logs go back, so every disk has shards that its log does not know.
func TestR16_AStartOnOldDisksDropsNoShardOfALaterPack(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east := s.site(0)
		old := s.copyDisks(east)
		var ids []client.BackupID
		for source := "a"; len(ids) < 3; source += "a" {
			ids = append(ids, s.save("east", source))
		}
		s.halt(s.machines)
		var current []*disktest.Disk
		for i, m := range east {
			current = append(current, m.disk.CrashClone(vfs.CrashCloneCfg{}))
			require.NoError(t, m.disk.RemoveAll("/data/cell"))
			_, err := vfs.Clone(old[i], m.disk, "/data/cell", "/data/cell", vfs.CloneSync)
			require.NoError(t, err)
		}
		s.loseStateFolders(east)
		s.bootAndSettle(east)
		s.halt(east)
		for i, m := range east {
			require.NoError(t, m.disk.RemoveAll("/data/cell"))
			_, err := vfs.Clone(current[i], m.disk, "/data/cell", "/data/cell", vfs.CloneSync)
			require.NoError(t, err)
		}
		s.bootAndSettle(east)
		for _, id := range ids {
			require.NoError(t, s.readAt("east", id))
		}
	})
}

func TestR16_CellsThatHaveServedDoNotStartEmptyByThemselves(t *testing.T) {
	t.Parallel()
	for name, byKeys := range map[string]bool{"by their marks": false, "by their key shards": true} {
		t.Run(name, func(t *testing.T) {
			withSteered(t, 1, func(t *testing.T, s *steered) {
				if byKeys {
					s.keepKeysApart(s.machines)
				}
				id := s.save("east", "records")
				s.halt(s.machines)
				disks := s.swapData(s.machines, nil)
				if byKeys {
					s.loseStateFolders(s.machines)
				}
				s.bootAndSettle(s.machines)
				s.requireProblem("", "empty at both sites")
				require.ErrorIs(t, s.readAt("", id), client.Unavailable)

				s.halt(s.machines)
				s.swapData(s.machines, disks)
				s.boot(s.machines)
				s.healthy()
				for _, name := range siteNames {
					require.NoError(t, s.readAt(name, id))
				}
			})
		})
	}
}

func TestR16_TheOperatorsWordStartsEmptyCellsAfreshAndSparesTheirKeys(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		s.keepKeysApart(s.machines)
		id, admin := s.save("east", "records"), s.client("")
		s.halt(s.machines)
		disks := s.swapData(s.machines, nil)
		s.bootAndSettle(s.site(0))
		_, err := admin.StartAfresh(t.Context(), "east", "west may have it all")
		require.ErrorIs(t, err, client.Unavailable)
		s.bootAndSettle(s.site(1))
		_, err = admin.AcceptOld(t.Context(), "east", "the word for old disks")
		require.ErrorContains(t, err, "--afresh")

		cells, err := admin.StartAfresh(t.Context(), "east", "all disks were stolen")
		require.NoError(t, err)
		require.Equal(t, []int{0}, cells)
		s.healthy()
		s.requireAudited("start-afresh", "all disks were stolen")
		time.Sleep(settleTime)
		s.halt(s.machines)
		s.boot(s.machines)
		s.healthy()

		s.halt(s.machines)
		s.swapData(s.machines, disks)
		s.boot(s.machines)
		s.healthy()
		require.NoError(t, s.readAt("east", id))
	})
}

// The hosts were installed anew, so only the other cell knows that there was a catalog.
func TestR9_AnEmptyCatalogCellHasNoOtherCellSwept(t *testing.T) {
	t.Parallel()
	withSteered(t, 2, func(t *testing.T, s *steered) {
		id := s.save("east", "records")
		_, err := s.client("").GC(t.Context())
		require.NoError(t, err)
		first := slices.Concat(s.site(0)[:config.MinCellNodes], s.site(1)[:config.MinCellNodes])
		s.halt(first)
		disks := s.swapData(first, nil)
		s.loseStateFolders(first)
		s.bootAndSettle(first)
		s.requireProblem("", "empty at both sites")

		s.halt(first)
		s.swapData(first, disks)
		s.boot(first)
		s.healthy()
		require.NoError(t, s.readAt("", id))
	})
}

func TestR16_ATwinWithoutMarksDoesNotOpenASiteThatIsBehindItsOwn(t *testing.T) {
	for name, image := range map[string]func(*erasedSince, *machine) *disktest.Disk{
		"installed anew": func(*erasedSince, *machine) *disktest.Disk { return disktest.New() },
		"from images":    func(e *erasedSince, m *machine) *disktest.Disk { return e.images[m] },
	} {
		t.Run(name, func(t *testing.T) {
			withErasure(t, func(t *testing.T, e *erasedSince) {
				e.putBack(e.site(0))
				for _, m := range e.site(1) {
					m.disk = image(e, m)
				}
				e.startAndSettle(e.machines)
				for _, name := range siteNames {
					require.ErrorIs(t, e.readAt(name, e.erased), client.Unavailable)
				}
				_, err := e.client("").AcceptOld(t.Context(), "east", "west has lost everything")
				require.NoError(t, err)
				require.NoError(t, e.client("").WaitHealthy(t.Context(), patience))
				e.restoresVictim("west", e.kept)
			})
		})
	}
}

func TestR16_ACellThatHasForgottenABackupDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		first, old := s.save("east", "first"), s.copyDisks(s.machines)
		s.save("east", "second")
		time.Sleep(50 * time.Millisecond)
		s.halt(s.machines)
		s.swapData(s.machines, old)
		for at, name := range siteNames {
			s.bootAndSettle(s.site(at))
			require.ErrorIs(t, s.readAt(name, first), client.Unavailable)
			s.requireProblem(name, "lack 1 backups")
			s.halt(s.site(at))
		}
		s.bootAndSettle(s.site(0))
		forgotten, err := s.client("").AcceptOld(t.Context(), "east", "west is gone")
		require.NoError(t, err)
		require.EqualValues(t, 1, forgotten)
		require.NoError(t, s.readAt("east", first))
	})
}

// losePacks gives the second cell old or empty data folders at both sites, which lack a pack of the first cell's backup.
func (s *steered) losePacks(emptied bool) {
	second := slices.Concat(s.site(0)[config.MinCellNodes:], s.site(1)[config.MinCellNodes:])
	packs := func() (count uint64) {
		time.Sleep(time.Second)
		s.view(second[0], func(r rsm.Reader) { count = packdir.Sum(r).Packs })
		return count
	}
	source := "a"
	for s.save("", source).Cell() != 0 { // so that no mark of the second cell counts a commit
		source += "a"
	}
	old := s.copyDisks(second)
	for i, before := uint64(0), packs(); packs() == before; i++ {
		_, err := s.client("").Backup(s.t.Context(), noise(i, 2<<20), client.BackupOptions{Source: source})
		require.NoError(s.t, err)
	}
	if s.halt(second); emptied {
		old = nil
	}
	s.swapData(second, old)
	s.bootAndSettle(second)
}

func TestR16_ACellOfPacksThatIsOldOrEmptyAtBothSitesWaitsAndThenShowsItsLoss(t *testing.T) {
	t.Parallel()
	for problem, emptied := range map[string]bool{"packs. Bring": false, "empty at both sites": true} {
		t.Run(problem, func(t *testing.T) {
			withSteered(t, 2, func(t *testing.T, s *steered) {
				s.losePacks(emptied)
				s.requireProblem("", problem)
				var err error
				if emptied {
					_, err = s.client("").StartAfresh(t.Context(), "east", "the disks are gone")
				} else {
					_, err = s.client("").AcceptOld(t.Context(), "east", "the disks are gone")
				}
				require.NoError(t, err)
				time.Sleep(settleTime)
				status, err := s.client("").Status(t.Context())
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
	withSteered(t, 1, func(t *testing.T, s *steered) {
		for range 2 {
			old := s.copyDisks(s.machines)
			s.save("east", "records")
			time.Sleep(time.Second)
			s.halt(s.machines)
			s.swapData(s.machines, old)
			s.bootAndSettle(s.machines)
			forgotten, err := s.client("").AcceptOld(t.Context(), "west", "both were restored from tape")
			require.NoError(t, err)
			require.EqualValues(t, 1, forgotten)
			s.healthy()
			time.Sleep(settleTime)
		}
	})
}

func TestR8_AnEmptiedCellIsRebuiltThoughItsTwinNeverHeardOfItsLastCommit(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id := s.save("east", "first")
		s.steer(func(h *heldCall) error {
			if sent, ok := h.request.(*catalog.Command); ok && h.fromSite(0) && sent.GetBatch().GetCommands()[0].GetDecide() != nil {
				return h.until(nil)
			}
			return h.send()
		})
		go s.client("east").Backup(t.Context(), noise(2, 9<<10), client.BackupOptions{Source: "second"}) //nolint:errcheck // it never hears
		s.await("the home has logged the commit", func() (logged bool) {
			s.view(s.site(0)[0], func(r rsm.Reader) { logged = catalog.CountUndecided(r).Commits > 0 })
			return logged
		})
		time.Sleep(2 * time.Second)
		s.halt(s.machines)
		s.steer(nil)
		s.swapData(s.site(0), nil)
		s.boot(s.machines)
		s.healthy()
		require.NoError(t, s.readAt("east", id))
	})
}
