package revocations_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// handsOver reports whether a call may carry a hold or a revocation to the other site.
func handsOver(c nodetest.TwoSites, call *nodetest.HeldCall) bool {
	if to := c.Secrets.Map.Node(call.Node); !call.ToCell && to != nil && call.FromSite(to.SiteID()) {
		return false
	}
	switch call.Method {
	case "twin.merge-holds", "settings.fetch", "leaderless.map":
		return true
	}
	return strings.HasPrefix(call.Method, "records.")
}

// joinUnheard mends the link, but fails every call by which some sites could hand over what they took alone.
func joinUnheard(c nodetest.TwoSites, sites ...vault.Site) {
	c.Steer(func(call *nodetest.HeldCall) error {
		for _, at := range sites {
			if call.FromSite(at) && handsOver(c, call) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
		}
		return call.Send()
	})
	nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
}

func TestR26_AHoldCrossesBeforeABackupAlthoughItsSiteCannotSendIt(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		c.Cut()
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
		joinUnheard(c, at)
		other := nodetest.SiteNames[at.Other()]
		c.Save(other, "laptop")
		c.StopSite(at)
		require.Equal(t, []string{"court"}, c.HoldsOn(other, id))
	})
}

func TestR26_NoBackupCommitsWhileAHoldCannotCross(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id := c.Save("east", "records")
		c.Cut()
		require.ErrorIs(t, nodetest.HoldKinds["backup"].Place(c.Ctx, c.Client("west"), id), client.OneSite)
		joinUnheard(c, nodetest.East, nodetest.West)
		for _, siteName := range nodetest.SiteNames {
			_, err := c.Client(siteName).Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop"})
			require.ErrorIs(t, err, client.Unavailable)
		}
		c.Steer(nil)
		c.Save("east", "laptop")
	})
}

func TestR26_ARevocationCrossesBeforeABackupAlthoughOneSiteCannotCallTheOther(t *testing.T) {
	for at, siteName := range nodetest.SiteNames {
		t.Run(siteName, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				laptop := c.Issue("laptop", client.RoleSource)
				c.Cut()
				_, err := c.Client("west").Revoke(c.Ctx, "laptop")
				require.ErrorIs(t, err, client.OneSite)
				joinUnheard(c, vault.Site(at).Other())
				c.Save(siteName, "server")
				c.StopSite(nodetest.West)
				require.ErrorIs(t, c.ListAs(laptop[nodetest.East]), client.Denied)
			})
		})
	}
}

// East's nodes never miss west, so only the protocol can tell them of its revocations.
func TestR26_ASiteThatNoticedNoCutRefusesWhatTheOtherHasRevoked(t *testing.T) {
	changes := map[string]func(nodetest.TwoSites, *client.Client, client.BackupID) error{
		"small backup": func(c nodetest.TwoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop"})
			return err
		},
		"large backup": func(c nodetest.TwoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.Backup(c.Ctx, nodetest.Noise(1, 2<<20), client.BackupOptions{Source: "laptop"})
			return err
		},
		"release of a source": func(c nodetest.TwoSites, thief *client.Client, id client.BackupID) error {
			return nodetest.HoldKinds["source"].Release(c.Ctx, thief, id)
		},
		"quota": func(c nodetest.TwoSites, thief *client.Client, _ client.BackupID) error {
			return thief.SetQuota(c.Ctx, client.Quota{Sources: "server", Bytes: 1})
		},
		"case": func(c nodetest.TwoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.OpenCase(c.Ctx, "DSR-1", []string{"patients/7"}, []string{"*"}, time.Time{})
			return err
		},
		"credential": func(c nodetest.TwoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.Issue(c.Ctx, []client.Grant{{Name: "heir", Roles: client.RoleAdmin}})
			return err
		},
		"release": func(c nodetest.TwoSites, thief *client.Client, id client.BackupID) error {
			return nodetest.HoldKinds["backup"].Release(c.Ctx, thief, id)
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				role := client.RoleSource
				if strings.HasPrefix(name, "release") || name == "case" {
					role = client.RoleCompliance
				} else if name == "quota" || name == "credential" {
					role = client.RoleAdmin
				}
				thief, id := c.Issue("laptop", role)[nodetest.East], c.Save("east", "records")
				for _, kind := range nodetest.HoldKinds {
					require.NoError(t, kind.Place(c.Ctx, c.Client(""), id))
				}
				c.Steer(func(call *nodetest.HeldCall) error {
					if call.FromSite(nodetest.West) && (call.Method == "twin.touch" || handsOver(c, call)) {
						return vault.Errorf(vault.Unavailable, "refused by the test")
					}
					if call.FromSite(nodetest.East) && call.Method == "twin.touch" {
						return nil
					}
					return call.Send()
				})
				c.Cut()
				_, err := c.Client("west").Revoke(c.Ctx, "laptop")
				require.ErrorIs(t, err, client.OneSite)
				nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
				err = change(c, thief, id)
				require.ErrorIs(t, err, client.Denied)
				require.ErrorContains(t, err, "revoked")
			})
		})
	}
}

// East is as a site that wakes from a pause: it has missed no call to west, and has not yet asked for the news.
func TestF189_ASiteThatStoodStillIssuesNoRecoveryCredentialForASuspendedAdministrator(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		thief := c.Issue("laptop", client.RoleAdmin)[nodetest.East]
		rescue := []client.Grant{{Name: "rescue", Roles: client.RoleSource, Recovery: time.Hour}}
		c.Must(thief.Issue(c.Ctx, rescue)) // a node's first change after its start asks the twin anyway
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "records.level" || call.FromSite(nodetest.West) && (call.Method == "twin.touch" || handsOver(c, call)) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, c.Revoke("west"), client.OneSite)
		require.NoError(t, c.ListAs(thief), "east has not heard")
		_, err := thief.Issue(c.Ctx, rescue)
		require.ErrorContains(t, err, "suspended")
	})
}
