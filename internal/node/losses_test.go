//go:build unix

package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

const keyFolder = "/data/keys"

func (s *steered) status() *client.Status {
	status, err := s.client("").Status(s.t.Context())
	require.NoError(s.t, err)
	return status
}

func (s *steered) awaitVerdict(verdict health.Verdict) {
	s.await("the verdict is "+string(verdict), func() bool { time.Sleep(time.Second); return s.status().Verdict == verdict })
}

func (s *steered) listedDamaged(siteName string) (ids []client.BackupID) {
	for listing, err := range s.client(siteName).List(s.t.Context(), "") {
		if require.NoError(s.t, err); listing.Damaged {
			ids = append(ids, listing.ID)
		}
	}
	return ids
}

func (s *steered) propose(m *machine, to rsm.Machine, command []byte) {
	rig, _ := s.rigs.Load(m)
	_, err := (*rig.(*steeringRig).log.Load()).Propose(s.t.Context(), to, command)
	require.NoError(s.t, err)
}

// setAside takes a folder from stopped machines, and returns what gives it back to them when they are stopped again.
func (s *steered) setAside(machines []*machine, folder string) (putBack func()) {
	for _, m := range machines {
		require.NoError(s.t, m.disk.Rename(folder, "/aside"))
	}
	return func() {
		for _, m := range machines {
			require.NoError(s.t, m.disk.RemoveAll(folder))
			require.NoError(s.t, m.disk.Rename("/aside", folder))
		}
	}
}

func (s *steered) refuse(from vault.Site, method string) {
	s.steer(func(h *heldCall) error {
		if h.fromSite(from) && h.method == method {
			return vault.Errorf(vault.Unavailable, "the link is taken")
		}
		return h.send()
	})
}

func TestR21_ARebuiltSiteFetchesWhatItsTwinCouldNotGiveAtFirst(t *testing.T) {
	for _, folder := range []string{shardDir, keyFolder} {
		t.Run(folder[len("/data/"):], func(t *testing.T) {
			withSteered(t, 1, func(t *testing.T, s *steered) {
				east, west, id := s.site(0), s.site(1), s.saveVictim("first").ID
				s.halt(west)
				for _, m := range west {
					m.disk = disktest.New()
				}
				s.halt(east)
				putBack := s.setAside(east[:5], folder)
				s.boot(s.machines)
				s.awaitVerdict(health.DataLost)
				time.Sleep(time.Minute)
				require.Equal(t, []client.BackupID{id}, s.listedDamaged("west"))

				s.halt(east[:5])
				putBack()
				s.boot(east[:5])
				s.healthy()
				s.await("the marks are off", func() bool {
					time.Sleep(time.Second)
					return len(s.listedDamaged("east"))+len(s.listedDamaged("west")) == 0
				})
				s.halt(east)
				s.restoresVictim("west", id)
			})
		})
	}
}

// Release 0.4.0 registered as reclaimed the chunks that it could not copy.
func TestR21_ACheckFetchesChunksThatABackupReachesAndTheSiteDoesNotKeep(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id, west := s.saveVictim("first").ID, s.site(1)[0]
		time.Sleep(time.Second)
		sweep := &packdir.Sweep{}
		s.view(west, func(r rsm.Reader) {
			sweep.Cycle = uint64(packdir.Cycle(r))
			for p := range packdir.All(r) {
				sweep.Packs = append(sweep.Packs, &packdir.Unmarked{Pack: p.Id, Slots: packdir.EncodeSlots(p.AllSlots().And([]uint64{6}))})
			}
		})
		for range 2 {
			sweep.Cycle++
			sweep.Last = true
			s.propose(west, rsm.Packdir, (&packdir.Command{Sweep: sweep}).Encode())
		}
		time.Sleep(time.Minute)
		require.Zero(t, s.damaged(false))
		s.healthy()
		s.halt(s.site(0))
		s.restoresVictim("west", id)
	})
}

func TestR8_ASiteThatLacksOnlyDeadPacksCanBeGivenANewTwin(t *testing.T) {
	for _, erased := range []bool{true, false} {
		withSteered(t, 1, func(t *testing.T, s *steered) {
			kept, rollBack := s.saveVictim("kept").ID, s.snapshot(s.site(1))
			later := s.save("east", "later")
			if erased {
				_, err := s.client("").Erase(t.Context(), later)
				require.NoError(t, err)
			}
			rollBack()
			s.refuse(1, "packs.describe")
			s.boot(s.site(1))
			time.Sleep(settleTime)
			s.view(s.site(1)[0], func(r rsm.Reader) { require.False(t, packdir.SiteWhole(r)) })
			s.halt(s.site(0))
			s.steer(nil)
			time.Sleep(settleTime)
			if !erased {
				require.Equal(t, -1, s.status().Sites[1].FailuresTolerated)
				_, err := s.client("").Reshape(t.Context(), newEast(s.cluster, &client.Reshaping{Lost: true, WholeSite: true}))
				require.Error(t, err)
				return
			}
			require.Equal(t, vault.ParityShards, s.status().Sites[1].FailuresTolerated)
			checks, err := s.client("west").Check(t.Context(), false)
			require.NoError(t, err)
			require.NoError(t, checks[0].Err)
			change := newEast(s.cluster, &client.Reshaping{Lost: true, WholeSite: true})
			s.secrets.Map, err = s.client("").Reshape(t.Context(), change)
			require.NoError(t, err)
			for i, n := range change.Add {
				cfg, err := s.secrets.Node(n.NodeID(), "/data")
				require.NoError(t, err)
				s.machines[i] = &machine{config: cfg, disk: disktest.New()}
			}
			s.boot(s.site(0))
			s.healthy()
			s.restoresVictim("east", kept)
		})
	}
}

func newEast(c *cluster, change *client.Reshaping) *client.Reshaping {
	for i := range c.site(0) {
		name := fmt.Sprint("new-", i)
		change.Add = append(change.Add, &site.Node{Id: uint32(len(c.machines) + 1 + i), Name: name, Address: name + ":1"})
	}
	return change
}

func TestR21_ALostKeyIsNamedAndHoldsUpNothingElse(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		lost := s.save("east", "server")
		s.halt(s.machines)
		s.setAside(append(s.site(0)[:5:5], s.site(1)[:5]...), keyFolder)
		s.boot(s.machines)
		s.awaitVerdict(health.DataLost)
		time.Sleep(settleTime)
		next := s.save("east", "server")
		for _, name := range siteNames {
			require.Equal(t, []client.BackupID{lost}, s.listedDamaged(name))
			require.NoError(t, s.readAt(name, next))
			require.ErrorIs(t, s.readAt(name, lost), client.Damaged)
		}
		require.Equal(t, [vault.Sites]int{1, 1}, s.damaged(true))
		_, err := s.client("").Erase(t.Context(), lost)
		require.NoError(t, err)
		s.healthy()
	})
}

func TestKeysThatAwaitTheTwinCountAsMissingShards(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id := s.save("east", "server")
		s.refuse(0, "keys.reveal")
		s.halt(s.site(0))
		s.setAside(s.site(0)[:5], keyFolder)
		s.boot(s.site(0))
		time.Sleep(time.Minute)
		status := s.status()
		require.Equal(t, health.Degraded, status.Verdict)
		require.Equal(t, -1, status.Sites[0].FailuresTolerated)
		require.EqualValues(t, 1, status.Sites[0].DegradedKeys)
		s.steer(nil)
		s.healthy()
		require.NoError(t, s.readAt("east", id))
	})
}

func TestR8_ABackfillEndsThoughAKeyIsLostAtBothSites(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, west := s.site(0), s.site(1)
		s.save("east", "kept")
		rollBack := s.snapshot(west)
		_, err := s.client("east").Backup(t.Context(), noise(1, 9<<10), client.BackupOptions{Source: "lost", Lock: client.Span{Years: 7}})
		require.NoError(t, err)
		rollBack()
		s.refuse(1, "keys.reveal")
		s.boot(west)
		time.Sleep(5 * time.Second)
		s.halt(east) // its disks fail before west has copied the one key
		s.steer(nil)
		for _, m := range east {
			m.disk = disktest.New()
		}
		s.boot(east)
		time.Sleep(time.Minute)
		require.Equal(t, [vault.Sites]int{1, 1}, s.damaged(false))
	})
}

func TestR21_PacksThatNeitherDirectoryHasAreLost(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, rollBack := s.site(0), s.snapshot(s.site(1))
		s.saveVictim("first")
		rollBack()
		s.refuse(1, "packs.describe")
		s.boot(s.site(1))
		time.Sleep(settleTime)
		s.halt(east) // its disks fail before west has copied the packs
		s.steer(nil)
		for _, m := range east {
			m.disk = disktest.New()
		}
		s.boot(east)
		s.awaitVerdict(health.DataLost)
		time.Sleep(time.Minute)
		require.Equal(t, [vault.Sites]int{1, 1}, s.damaged(false))
		s.restoresVictim("west", s.saveVictim("first").ID)
	})
}

// Release 0.4.0 marked whole packs as lost, and sound backups as damaged.
func TestR21_WrongMarksComeOffByThemselves(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id, east := s.saveVictim("first").ID, s.site(0)
		time.Sleep(time.Second)
		var damage []byte
		var marks [][]byte
		s.view(east[0], func(r rsm.Reader) {
			damage = catalog.DamageCommand(catalog.GetBackup(r, id), true)
			for p := range packdir.All(r) {
				marks = append(marks, (&packdir.Command{MarkLost: &packdir.MarkLost{Pack: p.Id}}).Encode())
			}
		})
		s.propose(east[0], rsm.Catalog, damage)
		for _, mark := range marks {
			s.propose(east[0], rsm.Packdir, mark)
		}
		s.halt(east)
		s.boot(east)
		s.healthy()
		time.Sleep(2 * time.Minute)
		require.Empty(t, s.listedDamaged("east"))
	})
}

func TestChunksThatGoMissingDuringACheckAreNotDamage(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		s.saveVictim("first")
		var once sync.Once
		s.steer(func(h *heldCall) error {
			err := stopCopying(h)
			if h.fromSite(0) && h.method == "repair.verify" {
				once.Do(func() {
					for _, m := range s.site(0)[:5] {
						names, _ := m.disk.List(shardDir)
						for _, name := range names {
							if strings.HasSuffix(name, ".seg") {
								assert.NoError(t, m.disk.Remove(shardDir+"/"+name))
							}
						}
					}
				})
			}
			return err
		})
		checks, err := s.client("east").Check(t.Context(), true)
		require.NoError(t, err)
		require.Zero(t, checks[0].Damaged)
		require.ErrorIs(t, checks[0].Err, client.Unavailable)
		require.Empty(t, s.listedDamaged("east"))
	})
}
