package away_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

const east, west = 0, 1

// twoSites is a cluster whose sites a test parts and joins.
type twoSites struct {
	*nodetest.Steered
	ctx context.Context
}

func withSites(t *testing.T, cells int, test func(*testing.T, twoSites)) {
	t.Parallel()
	nodetest.WithSteered(t, cells, func(t *testing.T, s *nodetest.Steered) { test(t, twoSites{s, t.Context()}) })
}

func (c twoSites) at(s vault.Site) []*nodetest.Machine {
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *nodetest.Machine) bool { return m.Config.Self().SiteID() != s })
}

// cut returns once both sites know.
func (c twoSites) cut() {
	nodetest.Split(c.at(east), c.at(west))
	time.Sleep(nodetest.SettleTime)
}

// heal returns once all that was parked is committed.
func (c twoSites) heal() {
	nodetest.Join(c.at(east), c.at(west))
	c.Healthy()
}

func (c twoSites) stop(s vault.Site) {
	c.Halt(c.at(s))
	time.Sleep(nodetest.SettleTime)
}

func (c twoSites) start(s vault.Site) {
	c.Boot(c.at(s))
	c.Healthy()
}

func (c twoSites) park(siteName string, input client.Input, options client.BackupOptions) *client.BackupResult {
	c.T.Helper()
	options.Park = true
	result, err := c.Client(siteName).Backup(c.ctx, input, options)
	require.ErrorIs(c.T, err, client.OneSite)
	require.True(c.T, result.Parked)
	return result
}

const noiseBytes = 300 << 10

// parkNoise parks what restores checks for.
func (c twoSites) parkNoise(siteName, source string, seed uint64) client.BackupID {
	c.T.Helper()
	return c.park(siteName, nodetest.Noise(seed, noiseBytes), client.BackupOptions{Source: source}).ID
}

func (c twoSites) restores(siteName string, id client.BackupID, seed uint64) {
	c.T.Helper()
	nodetest.Restores(c.T, c.Client(siteName), id, nodetest.NoiseBytes(seed, noiseBytes))
}

func (c twoSites) listed(siteName string, parked bool) (ids []client.BackupID) {
	c.T.Helper()
	for _, l := range nodetest.Collect(c.T, c.Client(siteName).Backups(c.ctx, client.ListOptions{Parked: parked})) {
		require.Equal(c.T, parked, l.Parked)
		require.False(c.T, l.Unconfirmed)
		ids = append(ids, l.ID)
	}
	return ids
}

func (c twoSites) saved(siteName string) []client.BackupID  { return c.listed(siteName, false) }
func (c twoSites) parked(siteName string) []client.BackupID { return c.listed(siteName, true) }

// refuseCalls fails the calls of a method between nodes, until the returned function is called.
func (c twoSites) refuseCalls(method string) (allow func()) {
	c.Steer(func(call *nodetest.HeldCall) error {
		if call.Method == method {
			return vault.Errorf(vault.Unavailable, "refused by the test")
		}
		return call.Send()
	})
	return func() { c.Steer(nil) }
}

// joinWithoutCommits mends the link, and keeps all that is parked from being committed.
func (c twoSites) joinWithoutCommits() (allow func()) {
	allow = c.refuseCalls("rebuild.take")
	nodetest.Join(c.at(east), c.at(west))
	time.Sleep(nodetest.SettleTime)
	return allow
}

func (c twoSites) status() *client.Status {
	status, err := c.Client("").Status(c.ctx)
	require.NoError(c.T, err)
	return status
}

func (c twoSites) collectGarbage() {
	_, err := c.Client("").GC(c.ctx)
	require.NoError(c.T, err)
}

// pausing is a stream of noise that waits in its middle.
func pausing(seed uint64, size int, meanwhile func()) client.Input {
	all := nodetest.NoiseBytes(seed, size)
	return client.Stream("data", io.MultiReader(bytes.NewReader(all[:size/2]), pause(meanwhile), bytes.NewReader(all[size/2:])))
}

type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}
