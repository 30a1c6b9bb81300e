//go:build unix

// Package wrongdisks tests on whole nodes that upkeep destroys nothing while nodes run on the wrong disks (R14).
package wrongdisks

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

const backupBytes = 2 << 10

// ward is a cluster of one cell at each site, with some small backups.
type ward struct {
	*nodetest.Steered
	ids []client.BackupID
	// right has the disks of the machines that run on others.
	right map[*nodetest.Machine]*disktest.Disk
}

func inWard(t *testing.T, level vault.Level, test func(*ward)) {
	t.Parallel()
	atLevel := func(m *site.Map) { m.Settings.FormatLevel = uint32(level) }
	nodetest.WithSteeredMap(t, 1, atLevel, func(t *testing.T, s *nodetest.Steered) {
		w := &ward{Steered: s, right: map[*nodetest.Machine]*disktest.Disk{}}
		w.saveMore(20)
		test(w)
	})
}

// atBothSites returns the machines with some numbers.
func (w *ward) atBothSites(numbers ...int) (machines []*nodetest.Machine) {
	for _, number := range numbers {
		machines = append(machines, w.Site(0)[number], w.Site(1)[number])
	}
	return machines
}

// startOnEmptyDisks restarts machines, of which some may be down already.
func (w *ward) startOnEmptyDisks(machines []*nodetest.Machine) {
	w.Halt(slices.DeleteFunc(slices.Clone(machines), func(m *nodetest.Machine) bool { return m.Process == nil }))
	for i, disk := range w.SwapData(machines, nil) {
		w.right[machines[i]] = disk
	}
	w.Boot(machines)
}

// emptyInTurn is a rolling restart that goes wrong, and that status does not stop.
func (w *ward) emptyInTurn(numbers ...int) {
	for _, number := range numbers {
		w.startOnEmptyDisks(w.atBothSites(number))
		w.Healthy()
	}
	time.Sleep(nodetest.SettleTime)
}

// giveBack gives all machines their right disks at once, and discards the wrong ones.
func (w *ward) giveBack() {
	machines := slices.Collect(maps.Keys(w.right))
	w.Halt(machines)
	for _, m := range machines {
		w.SwapData([]*nodetest.Machine{m}, []*disktest.Disk{w.right[m]})
	}
	clear(w.right)
	for at := range vault.Site(vault.Sites) {
		w.requireKeysOnTheDisks(at)
	}
	w.Boot(machines)
}

// requireKeysOnTheDisks shows that a site needs no help from the other.
func (w *ward) requireKeysOnTheDisks(at vault.Site) {
	secrets := w.secretsAt(at)
	for _, id := range w.ids {
		most := slices.Max(append(slices.Collect(maps.Values(secrets[id])), 0))
		require.GreaterOrEqual(w.T, most, vault.KeyDataShards, "site %d has lost the key of %v", at, id)
	}
}

// secretsAt counts the shards of each secret on a site's disks.
func (w *ward) secretsAt(at vault.Site) map[client.BackupID]map[uint64]int {
	secrets := map[client.BackupID]map[uint64]int{}
	for _, m := range w.Site(int(at)) {
		for _, slot := range nodetest.SlotsOn(w.T, m.Disk) {
			if secrets[slot.Backup] == nil {
				secrets[slot.Backup] = map[uint64]int{}
			}
			secrets[slot.Backup][slot.Secret]++
		}
	}
	return secrets
}

// keepsReplaced reports whether some backup has shards of several secrets at a site.
func (w *ward) keepsReplaced() bool {
	for at := range vault.Site(vault.Sites) {
		for _, secrets := range w.secretsAt(at) {
			if len(secrets) > 1 {
				return true
			}
		}
	}
	return false
}

func (w *ward) restoresFromEachSiteAlone() {
	for at, name := range nodetest.SiteNames {
		w.Healthy()
		other := w.Site(1 - at)
		w.Halt(other)
		for i, id := range w.ids {
			nodetest.Restores(w.T, w.Client(name), id, nodetest.NoiseBytes(uint64(i), backupBytes))
		}
		w.Boot(other)
	}
}

func (w *ward) status() *client.Status {
	status, err := w.Client("").Status(w.T.Context())
	require.NoError(w.T, err)
	return status
}

func (w *ward) warnings() string { return strings.Join(w.status().Warnings, "\n") }

func (w *ward) acceptAll() {
	require.NoError(w.T, w.Client("").AcceptDisks(w.T.Context(), w.status().NodesInDoubt()...))
}
