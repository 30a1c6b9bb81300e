package nodetest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Where shards lie, how large a victim is, and how long a cell takes to start and open.
const (
	ShardDir    = "/data/shards"
	VictimBytes = 200 << 10
	SettleTime  = 15 * time.Second
)

// NewSettledCluster starts the smallest cluster, and waits for SettleTime.
func NewSettledCluster(t *testing.T) *Cluster {
	c := NewCluster(t)
	time.Sleep(SettleTime)
	return c
}

// Restart cuts the machines' power, calls meanwhile, and starts them again.
func (c *Cluster) Restart(machines []*Machine, meanwhile func()) {
	c.CutPower(machines, 100, rand.New(rand.NewPCG(1, 1)))
	meanwhile()
	c.Start(machines)
	time.Sleep(SettleTime)
}

// SaveVictim backs up VictimBytes of noise.
func (c *Cluster) SaveVictim(source string) *client.BackupResult {
	saved, err := c.Client("").Backup(c.T.Context(), Noise(1, VictimBytes), client.BackupOptions{Source: source})
	require.NoError(c.T, err)
	return saved
}

// RestoresVictim requires that a site gives back what SaveVictim saved.
func (c *Cluster) RestoresVictim(siteName string, id client.BackupID) {
	c.T.Helper()
	require.True(c.T, string(NoiseBytes(1, VictimBytes)) == ContentsOf(c.T, c.Client(siteName), id)["data"])
}

// Damaged checks both sites, and returns how many backups each finds damaged.
func (c *Cluster) Damaged(readData bool) (counts [vault.Sites]int) {
	checks, err := c.Client("").Check(c.T.Context(), readData)
	require.NoError(c.T, err)
	for s, check := range checks {
		require.NoError(c.T, check.Err)
		counts[s] = int(check.Damaged)
	}
	return counts
}
