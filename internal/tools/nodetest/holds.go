package nodetest

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// HoldsOn returns the names of the holds that a site shows on a backup.
func (c TwoSites) HoldsOn(siteName string, id client.BackupID) (names []string) {
	c.T.Helper()
	l, err := c.Client(siteName).Describe(c.Ctx, id)
	require.NoError(c.T, err)
	for _, hold := range l.Holds {
		names = append(names, hold.Name)
	}
	return names
}

// CutAtTheDecision cuts the link just after the twin has decided the next change, or just before.
func (c TwoSites) CutAtTheDecision(decided bool) {
	c.Steer(func(call *HeldCall) error {
		if !AsksForADecision(call) {
			return call.Send()
		}
		if decided {
			_ = call.Send()
		}
		Split(c.At(East), c.At(West))
		return vault.Errorf(vault.Unknown, "the link has failed")
	})
}

// HoldKind places and releases a hold named "court", on a backup or on its source, "records".
type HoldKind struct {
	Place, Release func(context.Context, *client.Client, client.BackupID) error
	OnSources      bool
}

// HoldKinds has both kinds of hold, by name.
var HoldKinds = map[string]HoldKind{
	"backup": {
		func(ctx context.Context, c *client.Client, id client.BackupID) error {
			_, err := c.Hold(ctx, id, "court", "order 7")
			return err
		},
		func(ctx context.Context, c *client.Client, id client.BackupID) error {
			_, err := c.Release(ctx, id, "court", "settled")
			return err
		},
		false,
	},
	"source": {
		func(ctx context.Context, c *client.Client, _ client.BackupID) error {
			_, err := c.HoldSources(ctx, "records*", "court", "order 7")
			return err
		},
		func(ctx context.Context, c *client.Client, _ client.BackupID) error {
			_, err := c.ReleaseSources(ctx, "records*", "court", "settled")
			return err
		},
		true,
	},
}

// EachHold runs a test for each kind of hold at each site, with a backup whose home is east's last cell.
func EachHold(t *testing.T, cells int, test func(t *testing.T, c TwoSites, kind HoldKind, at vault.Site, id client.BackupID)) {
	for name, kind := range HoldKinds {
		for at, siteName := range SiteNames {
			t.Run(name+"/"+siteName, func(t *testing.T) {
				WithSites(t, cells, func(t *testing.T, c TwoSites) {
					source := "records"
					for int(c.Secrets.Map.CellFor(source)) != cells-1 {
						source += "s"
					}
					test(t, c, kind, vault.Site(at), c.Save("east", source))
				})
			})
		}
	}
}

// AsksForADecision reports whether a call asks the twin to decide a change.
func AsksForADecision(call *HeldCall) bool {
	command, _ := call.Request.(*catalog.Command)
	return slices.ContainsFunc(command.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil })
}
