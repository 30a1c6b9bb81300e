//go:build unix

package storage_test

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
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const keyFolder = "/data/keys"

func status(s *nodetest.Steered) *client.Status {
	status, err := s.Client("").Status(s.T.Context())
	require.NoError(s.T, err)
	return status
}

func awaitVerdict(s *nodetest.Steered, verdict health.Verdict) {
	s.Await("the verdict is "+string(verdict), func() bool { time.Sleep(time.Second); return status(s).Verdict == verdict })
}

func listedDamaged(s *nodetest.Steered, siteName string) (ids []client.BackupID) {
	for listing, err := range s.Client(siteName).List(s.T.Context(), "") {
		if require.NoError(s.T, err); listing.Damaged {
			ids = append(ids, listing.ID)
		}
	}
	return ids
}

func propose(s *nodetest.Steered, m *nodetest.Machine, to rsm.Machine, command []byte) {
	rig, _ := s.Rigs.Load(m)
	_, err := (*rig.(*nodetest.SteeringRig).Log.Load()).Propose(s.T.Context(), to, command)
	require.NoError(s.T, err)
}

// setAside takes a folder from stopped machines, and returns what gives it back to them when they are stopped again.
func setAside(s *nodetest.Steered, machines []*nodetest.Machine, folder string) (putBack func()) {
	for _, m := range machines {
		require.NoError(s.T, m.Disk.Rename(folder, "/aside"))
	}
	return func() {
		for _, m := range machines {
			require.NoError(s.T, m.Disk.RemoveAll(folder))
			require.NoError(s.T, m.Disk.Rename("/aside", folder))
		}
	}
}

func refuse(s *nodetest.Steered, from vault.Site, method string) {
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.FromSite(from) && h.Method == method {
			return vault.Errorf(vault.Unavailable, "the link is taken")
		}
		return h.Send()
	})
}

func TestR21_ARebuiltSiteFetchesWhatItsTwinCouldNotGiveAtFirst(t *testing.T) {
	for _, folder := range []string{nodetest.ShardDir, keyFolder} {
		t.Run(folder[len("/data/"):], func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west, id := s.Site(0), s.Site(1), s.SaveVictim("first").ID
				s.Halt(west)
				for _, m := range west {
					m.Disk = disktest.New()
				}
				s.Halt(east)
				putBack := setAside(s, east[:5], folder)
				s.Boot(s.Machines)
				awaitVerdict(s, health.DataLost)
				time.Sleep(time.Minute)
				require.Equal(t, []client.BackupID{id}, listedDamaged(s, "west"))

				s.Halt(east[:5])
				putBack()
				s.Boot(east[:5])
				s.Healthy()
				s.Await("the marks are off", func() bool {
					time.Sleep(time.Second)
					return len(listedDamaged(s, "east"))+len(listedDamaged(s, "west")) == 0
				})
				s.Halt(east)
				s.RestoresVictim("west", id)
			})
		})
	}
}

// saveInPart makes a backup of which west does not keep two chunks of each pack. Release 0.4.0 registered as reclaimed those that it could not copy.
func saveInPart(s *nodetest.Steered) client.BackupID {
	id, west := s.SaveVictim("first").ID, s.Site(1)[0]
	time.Sleep(time.Second)
	sweep := &packdir.Sweep{}
	s.View(west, func(r rsm.Reader) {
		sweep.Cycle = uint64(packdir.Cycle(r))
		for p := range packdir.All(r) {
			sweep.Packs = append(sweep.Packs, &packdir.Unmarked{Pack: p.Id, Slots: packdir.EncodeSlots(p.AllSlots().And([]uint64{6}))})
		}
	})
	for range 2 {
		sweep.Cycle++
		sweep.Last = true
		propose(s, west, rsm.Packdir, (&packdir.Command{Sweep: sweep}).Encode())
	}
	return id
}

func TestR21_CleanupFindsChunksThatABackupReachesAndTheSiteDoesNotKeep(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := saveInPart(s)
		s.Halt(s.Machines)
		s.Boot(s.Machines)
		time.Sleep(nodetest.SettleTime)
		s.Healthy()
		s.Halt(s.Site(0))
		s.RestoresVictim("west", id)
	})
}

func TestR21_ACheckFetchesChunksThatABackupReachesAndTheSiteDoesNotKeep(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := saveInPart(s)
		time.Sleep(time.Minute)
		require.Zero(t, s.Damaged(false))
		s.Healthy()
		s.Halt(s.Site(0))
		s.RestoresVictim("west", id)
	})
}

func TestR8_ASiteThatLacksOnlyDeadPacksCanBeGivenANewTwin(t *testing.T) {
	for _, erased := range []bool{true, false} {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			kept, rollBack := s.SaveVictim("kept").ID, s.Snapshot(s.Site(1))
			later := s.Save("east", "later")
			if erased {
				_, err := s.Client("").Erase(t.Context(), later)
				require.NoError(t, err)
			}
			rollBack()
			refuse(s, 1, "packs.describe")
			s.Boot(s.Site(1))
			time.Sleep(nodetest.SettleTime)
			s.View(s.Site(1)[0], func(r rsm.Reader) { require.False(t, packdir.SiteWhole(r)) })
			s.Halt(s.Site(0))
			s.Steer(nil)
			time.Sleep(nodetest.SettleTime)
			if !erased {
				require.Equal(t, -1, status(s).Sites[1].FailuresTolerated)
				_, err := s.Client("").Reshape(t.Context(), newEast(s.Cluster, &client.Reshaping{Lost: true, WholeSite: true}))
				require.Error(t, err)
				return
			}
			require.Equal(t, vault.CellFailures, status(s).Sites[1].FailuresTolerated)
			checks, err := s.Client("west").Check(t.Context(), false)
			require.NoError(t, err)
			require.NoError(t, checks[0].Err)
			change := newEast(s.Cluster, &client.Reshaping{Lost: true, WholeSite: true})
			s.Secrets.Map, err = s.Client("").Reshape(t.Context(), change)
			require.NoError(t, err)
			for i, n := range change.Add {
				cfg, err := s.Secrets.Node(n.NodeID(), "/data")
				require.NoError(t, err)
				s.Machines[i] = &nodetest.Machine{Config: cfg, Disk: disktest.New()}
			}
			s.Boot(s.Site(0))
			s.Healthy()
			s.RestoresVictim("east", kept)
		})
	}
}

func newEast(c *nodetest.Cluster, change *client.Reshaping) *client.Reshaping {
	for i := range c.Site(0) {
		name := fmt.Sprint("new-", i)
		change.Add = append(change.Add, &site.Node{Id: uint32(len(c.Machines) + 1 + i), Name: name, Address: name + ":1"})
	}
	return change
}

func TestR21_ALostKeyIsNamedAndHoldsUpNothingElse(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		lost := s.Save("east", "server")
		s.Halt(s.Machines)
		setAside(s, append(s.Site(0)[:5:5], s.Site(1)[:5]...), keyFolder)
		s.Boot(s.Machines)
		awaitVerdict(s, health.DataLost)
		time.Sleep(nodetest.SettleTime)
		next := s.Save("east", "server")
		for _, name := range nodetest.SiteNames {
			require.Equal(t, []client.BackupID{lost}, listedDamaged(s, name))
			require.NoError(t, s.ReadAt(name, next))
			require.ErrorIs(t, s.ReadAt(name, lost), client.Damaged)
		}
		require.Equal(t, [vault.Sites]int{1, 1}, s.Damaged(true))
		_, err := s.Client("").Erase(t.Context(), lost)
		require.NoError(t, err)
		s.Healthy()
	})
}

func TestKeysThatAwaitTheTwinCountAsMissingShards(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "server")
		refuse(s, 0, "keys.reveal")
		s.Halt(s.Site(0))
		setAside(s, s.Site(0)[:5], keyFolder)
		s.Boot(s.Site(0))
		time.Sleep(time.Minute)
		status := status(s)
		require.Equal(t, health.Degraded, status.Verdict)
		require.Equal(t, -1, status.Sites[0].FailuresTolerated)
		require.EqualValues(t, 1, status.Sites[0].DegradedKeys)
		s.Steer(nil)
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestR8_ABackfillEndsThoughAKeyIsLostAtBothSites(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := s.Site(0), s.Site(1)
		s.Save("east", "kept")
		rollBack := s.Snapshot(west)
		_, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "lost", Lock: client.Span{Years: 7}})
		require.NoError(t, err)
		rollBack()
		refuse(s, 1, "keys.reveal")
		s.Boot(west)
		time.Sleep(5 * time.Second)
		s.Halt(east) // its disks fail before west has copied the one key
		s.Steer(nil)
		for _, m := range east {
			m.Disk = disktest.New()
		}
		s.Boot(east)
		time.Sleep(time.Minute)
		require.Equal(t, [vault.Sites]int{1, 1}, s.Damaged(false))
	})
}

func TestR21_PacksThatNeitherDirectoryHasAreLost(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, rollBack := s.Site(0), s.Snapshot(s.Site(1))
		s.SaveVictim("first")
		rollBack()
		refuse(s, 1, "packs.describe")
		s.Boot(s.Site(1))
		time.Sleep(nodetest.SettleTime)
		s.Halt(east) // its disks fail before west has copied the packs
		s.Steer(nil)
		for _, m := range east {
			m.Disk = disktest.New()
		}
		s.Boot(east)
		awaitVerdict(s, health.DataLost)
		time.Sleep(time.Minute)
		require.Equal(t, [vault.Sites]int{1, 1}, s.Damaged(false))
		s.RestoresVictim("west", s.SaveVictim("first").ID)
	})
}

// Release 0.4.0 marked whole packs as lost, and sound backups as damaged.
func TestR21_WrongMarksComeOffByThemselves(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, east := s.SaveVictim("first").ID, s.Site(0)
		time.Sleep(time.Second)
		var damage []byte
		var marks [][]byte
		s.View(east[0], func(r rsm.Reader) {
			damage = catalog.DamageCommand(catalog.GetBackup(r, id), true)
			for p := range packdir.All(r) {
				marks = append(marks, (&packdir.Command{MarkLost: &packdir.MarkLost{Pack: p.Id}}).Encode())
			}
		})
		propose(s, east[0], rsm.Catalog, damage)
		for _, mark := range marks {
			propose(s, east[0], rsm.Packdir, mark)
		}
		s.Halt(east)
		s.Boot(east)
		s.Healthy()
		time.Sleep(2 * time.Minute)
		require.Empty(t, listedDamaged(s, "east"))
	})
}

func TestChunksThatGoMissingDuringACheckAreNotDamage(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.SaveVictim("first")
		var once sync.Once
		s.Steer(func(h *nodetest.HeldCall) error {
			err := stopCopying(h)
			if h.FromSite(0) && h.Method == "repair.verify" {
				once.Do(func() {
					for _, m := range s.Site(0)[:5] {
						names, _ := m.Disk.List(nodetest.ShardDir)
						for _, name := range names {
							if strings.HasSuffix(name, ".seg") {
								assert.NoError(t, m.Disk.Remove(nodetest.ShardDir+"/"+name))
							}
						}
					}
				})
			}
			return err
		})
		checks, err := s.Client("east").Check(t.Context(), true)
		require.NoError(t, err)
		require.Zero(t, checks[0].Damaged)
		require.ErrorIs(t, checks[0].Err, client.Unavailable)
		require.Empty(t, listedDamaged(s, "east"))
	})
}

func TestR21_ASearchByNamePassesALostKey(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		save := func(name string) client.BackupID {
			saved, err := s.Client("").Backup(t.Context(), client.Stream(name, strings.NewReader(name)), client.BackupOptions{Source: "wal"})
			require.NoError(t, err)
			return saved.ID
		}
		older, lost := save("segment-1"), save("segment-2")
		time.Sleep(time.Second)
		for _, m := range s.Machines {
			rig, _ := s.Rigs.Load(m)
			require.NoError(t, rig.(*nodetest.SteeringRig).Keys.Load().Drop([]client.BackupID{lost}))
		}
		s.Halt(s.Machines)
		s.Boot(s.Machines)
		awaitVerdict(s, health.DataLost)
		require.NoError(t, s.ReadAt("", older))
		find := func(name string) (*client.Listing, error) {
			return s.Client("").Newest(t.Context(), client.NewestOptions{Source: "wal", Stream: name})
		}
		// One name in 65,536 has the start of the lost backup's hash.
		rig, _ := s.Rigs.Load(s.Machines[0])
		tag := func(name string) string {
			hash := rig.(*nodetest.SteeringRig).Keys.Load().NameHash("wal", []byte(name))
			return string(hash[:2])
		}
		if found, err := find("segment-1"); tag("segment-1") != tag("segment-2") {
			require.NoError(t, err)
			require.Equal(t, older, found.ID)
		}
		if _, err := find("segment-3"); tag("segment-3") != tag("segment-2") {
			require.ErrorIs(t, err, client.NotFound)
		}
		_, err := find("segment-2")
		require.ErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, lost.String())
	})
}
