package nodetest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

// The two sites.
const (
	East = 0
	West = 1
)

// TwoSites is a cluster whose sites a test parts and joins.
type TwoSites struct {
	*Steered
	Ctx context.Context
}

// WithSites runs a test in simulated time, in parallel with others.
func WithSites(t *testing.T, cells int, test func(*testing.T, TwoSites)) {
	t.Parallel()
	WithSteered(t, cells, func(t *testing.T, s *Steered) { test(t, TwoSites{Steered: s, Ctx: t.Context()}) })
}

// At returns a site's machines.
func (c TwoSites) At(s vault.Site) []*Machine {
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m.Config.Self().SiteID() != s })
}

// Cut returns once both sites know.
func (c TwoSites) Cut() {
	Split(c.At(East), c.At(West))
	time.Sleep(SettleTime)
}

// Heal returns once all that was parked is committed.
func (c TwoSites) Heal() {
	Join(c.At(East), c.At(West))
	c.Healthy()
}

// StopSite cuts a site's power, and returns once the other site knows.
func (c TwoSites) StopSite(s vault.Site) {
	c.Halt(c.At(s))
	time.Sleep(SettleTime)
}

// StartSite boots a site, and returns once the cluster is healthy.
func (c TwoSites) StartSite(s vault.Site) {
	c.Boot(c.At(s))
	c.Healthy()
}

// RefuseCalls fails the calls of a method between nodes, until the returned function is called.
func (c TwoSites) RefuseCalls(method string) (allow func()) {
	c.Steer(func(call *HeldCall) error {
		if call.Method == method {
			return vault.Errorf(vault.Unavailable, "refused by the test")
		}
		return call.Send()
	})
	return func() { c.Steer(nil) }
}

// Status returns the cluster's status.
func (c TwoSites) Status() *client.Status {
	status, err := c.Client("").Status(c.Ctx)
	require.NoError(c.T, err)
	return status
}

// CollectGarbage runs one collection.
func (c TwoSites) CollectGarbage() {
	_, err := c.Client("").GC(c.Ctx)
	require.NoError(c.T, err)
}

// Erase erases a backup as the administrator.
func (c TwoSites) Erase(id client.BackupID) error {
	_, err := c.Client("").Erase(c.Ctx, id)
	return err
}

// Describe returns a site's listing of a backup.
func (c TwoSites) Describe(siteName string, id client.BackupID) *client.Listing {
	c.T.Helper()
	listing, err := c.Client(siteName).Describe(c.Ctx, id)
	require.NoError(c.T, err)
	return listing
}

// Must fails the test if a call has failed.
func (c TwoSites) Must(_ any, err error) {
	c.T.Helper()
	require.NoError(c.T, err)
}

// CutAtTheNextMap cuts the link just as the first site logs a change to the map.
func (c TwoSites) CutAtTheNextMap() {
	c.Steer(func(call *HeldCall) error {
		if change, _ := call.Request.(*settings.Command); change.GetBase() != 0 {
			Split(c.At(East), c.At(West))
		}
		return call.Send()
	})
}
