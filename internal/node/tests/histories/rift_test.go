package histories_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const riftBackupBytes = 9 << 10

// history is what one run of the cluster from shared images has left.
type history struct {
	secrets  *config.Cluster
	machines []*nodetest.Machine // those that its map lists
	disks    []*disktest.Disk
	saved    map[client.BackupID]uint64 // to the seed of its bytes
}

// fork runs each change from the same images, saves backups after it, and leaves all machines halted.
func fork(s *nodetest.Steered, changes ...func()) (all []*history) {
	first, file := slices.Clone(s.Machines), s.T.TempDir()+"/secrets.json"
	before := saveLocked(s, 0)
	require.NoError(s.T, s.Secrets.Save(file))
	s.Halt(first)
	images := imagesOf(first)
	for i, change := range changes {
		s.Machines, s.Secrets = slices.Clone(first), loadSecrets(s, file)
		bootFrom(s, first, images)
		s.Healthy()
		change()
		h := &history{secrets: s.Secrets, machines: s.Machines, saved: saveLocked(s, 100*uint64(i+1))}
		for id, seed := range before {
			h.saved[id] = seed
		}
		s.Healthy()
		s.Halt(h.machines)
		h.disks = imagesOf(h.machines)
		all = append(all, h)
	}
	return all
}

// bootFrom starts halted machines on copies of some images.
func bootFrom(s *nodetest.Steered, machines []*nodetest.Machine, images []*disktest.Disk) {
	for i, m := range machines {
		m.Disk = images[i].CrashClone(vfs.CrashCloneCfg{})
	}
	s.Boot(machines)
}

func loadSecrets(s *nodetest.Steered, file string) *config.Cluster {
	secrets, err := config.LoadCluster(file)
	require.NoError(s.T, err)
	return secrets
}

func saveLocked(s *nodetest.Steered, firstSeed uint64) map[client.BackupID]uint64 {
	saved, by := map[client.BackupID]uint64{}, s.Client("")
	for seed := firstSeed; seed < firstSeed+12; seed++ {
		options := client.BackupOptions{Source: fmt.Sprint("ward", seed), Lock: client.Span{Years: 7}}
		done, err := by.Backup(s.T.Context(), nodetest.Noise(seed, riftBackupBytes), options)
		require.NoError(s.T, err)
		saved[done.ID] = seed
	}
	return saved
}

// start runs one site on this history's disks.
func (h *history) start(s *nodetest.Steered, at vault.Site) (started []*nodetest.Machine) {
	var disks []*disktest.Disk
	for i, m := range h.machines {
		if m.Config.Self().SiteID() == at {
			started, disks = append(started, m), append(disks, h.disks[i])
		}
		if !slices.Contains(s.Machines, m) {
			s.Machines = append(s.Machines, m)
		}
	}
	bootFrom(s, started, disks)
	return started
}

func (h *history) requireRestores(s *nodetest.Steered, siteName string) {
	s.Secrets = h.secrets
	reader := s.Client(siteName)
	for id, seed := range h.saved {
		nodetest.Restores(s.T, reader, id, nodetest.NoiseBytes(seed, riftBackupBytes))
	}
}

// replacing returns a change that gives a site new nodes for its first few.
func replacing(s *nodetest.Steered, at vault.Site, count int) func() {
	return func() {
		for _, old := range slices.Clone(s.Secrets.Map.Members(at, 0)[:count]) {
			change := s.WithNodes(&client.Reshaping{Drain: []uint32{old.Id}}, at, 0, 1)
			added := change.Add[0]
			added.Name, added.Address = "after-"+old.Name, "after-"+old.Address
			s.Boot(s.Reshape(change))
			s.Await(old.Name+" has left", func() bool {
				time.Sleep(time.Second)
				m, err := s.Client("").Shape(s.T.Context())
				require.NoError(s.T, err)
				s.Secrets.Map = m
				return m.Node(old.NodeID()) == nil
			})
			gone := slices.IndexFunc(s.Machines, func(m *nodetest.Machine) bool { return m.Config.ID == old.NodeID() })
			s.Halt(s.Machines[gone : gone+1])
			s.Machines = slices.Delete(slices.Clone(s.Machines), gone, gone+1)
			s.Healthy()
		}
	}
}

func rotating(s *nodetest.Steered) func() {
	return func() {
		file := s.T.TempDir() + "/secrets.json"
		require.NoError(s.T, s.Secrets.Save(file))
		_, err := s.Client("").RotateSecret(s.T.Context(), file, client.RotateOptions{})
		require.NoError(s.T, err)
		s.Secrets = loadSecrets(s, file)
	}
}

// meetAtWest runs the live history at both sites, and then gives west the other's machines.
func meetAtWest(s *nodetest.Steered, other, live *history) (east, west []*nodetest.Machine) {
	s.Secrets = live.secrets
	east, west = live.start(s, nodetest.East), live.start(s, nodetest.West)
	s.Healthy()
	s.Halt(west)
	west = other.start(s, nodetest.West)
	time.Sleep(nodetest.SettleTime)
	return east, west
}

// requireRift follows the runbook after a merge that must be refused. Every backup of both histories must restore.
func requireRift(s *nodetest.Steered, other, live *history, why string) {
	east, west := meetAtWest(s, other, live)
	live.requireRestores(s, "east")
	s.RequireProblem("east", why)
	replacement := s.WithNodes(&client.Reshaping{Lost: true}, nodetest.West, 0, config.MinCellNodes)
	_, err := s.Client("east").Reshape(s.T.Context(), replacement)
	require.ErrorContains(s.T, err, "another history")

	s.Halt(east) // a cell that starts must not take the other history's map either
	s.BootAndSettle(east)
	s.Halt(east)
	time.Sleep(nodetest.SettleTime)
	other.requireRestores(s, "west")

	s.Halt(west)
	s.Boot(east)
	s.Secrets = live.secrets
	live.start(s, nodetest.West)
	s.Healthy()
	for _, name := range nodetest.SiteNames {
		live.requireRestores(s, name)
	}
}

func TestNO1_HistoriesWithTwoSecretsKeepEveryBackup(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		both := fork(s, rotating(s), rotating(s))
		requireRift(s, both[0], both[1], "master secret")
	})
}

func TestNO2_NoMergeDropsTheNodesThatAHistoryRunsOn(t *testing.T) {
	t.Parallel()
	const east, west = nodetest.East, nodetest.West
	for name, changes := range map[string]func(s *nodetest.Steered) (other, live func()){
		"the returning history has gone further": func(s *nodetest.Steered) (other, live func()) {
			return replacing(s, west, 4), replacing(s, east, 3)
		},
		"the live history has gone further": func(s *nodetest.Steered) (other, live func()) {
			return replacing(s, west, 3), replacing(s, east, 4)
		},
		"the live history has left the map alone": func(s *nodetest.Steered) (other, live func()) {
			return replacing(s, east, 3), func() {}
		},
		"the returning history has changed the secret": func(s *nodetest.Steered) (other, live func()) {
			return rotating(s), replacing(s, east, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				other, live := changes(s)
				both := fork(s, other, live)
				requireRift(s, both[0], both[1], "would drop nodes")
			})
		})
	}
}

func TestNO2_HistoriesAreMergedIfEachSiteKeepsItsNodes(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		both := fork(s, replacing(s, nodetest.West, 3), func() { s.SetPolicy(1000*time.Hour, 0) })
		meetAtWest(s, both[0], both[1])
		s.Healthy()
		for _, name := range nodetest.SiteNames {
			both[0].requireRestores(s, name)
			both[1].requireRestores(s, name)
		}
	})
}

// The nodes that the other history had replaced run on, so west is a mix of both histories' machines.
func TestNO2_NoMergeDropsANodeThatRuns(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		const replaced = 3
		both := fork(s, replacing(s, nodetest.West, replaced), func() { s.SetPolicy(1000*time.Hour, 0) })
		other, live := both[0], both[1]
		s.Secrets = live.secrets
		live.start(s, nodetest.East)
		west := live.start(s, nodetest.West)
		s.Healthy()
		s.Halt(west[replaced:])
		other.start(s, nodetest.West)
		time.Sleep(nodetest.SettleTime)

		m, err := s.Client("east").Shape(t.Context())
		require.NoError(t, err)
		for _, running := range west[:replaced] {
			require.NotNil(t, m.Node(running.Config.ID))
		}
		live.requireRestores(s, "east")
	})
}

func TestNO2_AnOperatorCanHaveHistoriesMergedThatDifferByFewNodes(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		both := fork(s, replacing(s, nodetest.West, 2), replacing(s, nodetest.East, 1))
		_, west := meetAtWest(s, both[0], both[1])
		s.RequireProblem("east", "1 in all, among them after-east-0")

		s.Halt(west[:1])
		west[0].Config.MergeHistories = true
		s.BootAndSettle(west[:1])
		s.Secrets = both[0].secrets
		s.Await("the sites have both histories' backups", func() bool {
			time.Sleep(5 * time.Second)
			status, err := s.Client("").Status(t.Context())
			return err == nil && status.Writable && status.Sites[0].Backups == 36 && status.Sites[1].Backups == 36
		})
		time.Sleep(nodetest.SettleTime)
		both[1].secrets = s.Secrets
		for _, name := range nodetest.SiteNames {
			both[0].requireRestores(s, name)
			both[1].requireRestores(s, name)
		}
	})
}
