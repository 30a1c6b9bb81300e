package away_test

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
func (c twoSites) handsOver(call *nodetest.HeldCall) bool {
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
func (c twoSites) joinUnheard(sites ...vault.Site) {
	c.Steer(func(call *nodetest.HeldCall) error {
		for _, at := range sites {
			if call.FromSite(at) && c.handsOver(call) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
		}
		return call.Send()
	})
	nodetest.Join(c.at(east), c.at(west))
}

func TestR26_AHoldCrossesBeforeABackupAlthoughItsSiteCannotSendIt(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		c.cut()
		require.ErrorIs(t, kind.place(c.ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
		c.joinUnheard(at)
		other := nodetest.SiteNames[at.Other()]
		c.Save(other, "laptop")
		c.stop(at)
		require.Equal(t, []string{"court"}, c.holdsOn(other, id))
	})
}

func TestR26_NoBackupCommitsWhileAHoldCannotCross(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		id := c.Save("east", "records")
		c.cut()
		require.ErrorIs(t, holdKinds["backup"].place(c.ctx, c.Client("west"), id), client.OneSite)
		c.joinUnheard(east, west)
		for _, siteName := range nodetest.SiteNames {
			_, err := c.Client(siteName).Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop"})
			require.ErrorIs(t, err, client.Unavailable)
		}
		c.Steer(nil)
		c.Save("east", "laptop")
	})
}

func TestR26_ARevocationCrossesBeforeABackupAlthoughOneSiteCannotCallTheOther(t *testing.T) {
	for at, siteName := range nodetest.SiteNames {
		t.Run(siteName, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				laptop := c.issue("laptop", client.RoleSource)
				c.cut()
				_, err := c.Client("west").Revoke(c.ctx, "laptop")
				require.ErrorIs(t, err, client.OneSite)
				c.joinUnheard(vault.Site(at).Other())
				c.Save(siteName, "server")
				c.stop(west)
				require.ErrorIs(t, c.listAs(laptop[east]), client.Denied)
			})
		})
	}
}

// East's nodes never miss west, so only the protocol can tell them of its revocations.
func TestR26_ASiteThatNoticedNoCutRefusesWhatTheOtherHasRevoked(t *testing.T) {
	changes := map[string]func(twoSites, *client.Client, client.BackupID) error{
		"small backup": func(c twoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop"})
			return err
		},
		"large backup": func(c twoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.Backup(c.ctx, nodetest.Noise(1, 2<<20), client.BackupOptions{Source: "laptop"})
			return err
		},
		"release of a source": func(c twoSites, thief *client.Client, id client.BackupID) error {
			return holdKinds["source"].release(c.ctx, thief, id)
		},
		"quota": func(c twoSites, thief *client.Client, _ client.BackupID) error {
			return thief.SetQuota(c.ctx, client.Quota{Sources: "server", Bytes: 1})
		},
		"case": func(c twoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.OpenCase(c.ctx, "DSR-1", []string{"patients/7"}, []string{"*"}, time.Time{})
			return err
		},
		"credential": func(c twoSites, thief *client.Client, _ client.BackupID) error {
			_, err := thief.Issue(c.ctx, []client.Grant{{Name: "heir", Roles: client.RoleAdmin}})
			return err
		},
		"release": func(c twoSites, thief *client.Client, id client.BackupID) error {
			return holdKinds["backup"].release(c.ctx, thief, id)
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				role := client.RoleSource
				if strings.HasPrefix(name, "release") || name == "case" {
					role = client.RoleCompliance
				} else if name == "quota" || name == "credential" {
					role = client.RoleAdmin
				}
				thief, id := c.issue("laptop", role)[east], c.Save("east", "records")
				for _, kind := range holdKinds {
					require.NoError(t, kind.place(c.ctx, c.Client(""), id))
				}
				c.Steer(func(call *nodetest.HeldCall) error {
					if call.FromSite(west) && (call.Method == "twin.touch" || c.handsOver(call)) {
						return vault.Errorf(vault.Unavailable, "refused by the test")
					}
					if call.FromSite(east) && call.Method == "twin.touch" {
						return nil
					}
					return call.Send()
				})
				c.cut()
				_, err := c.Client("west").Revoke(c.ctx, "laptop")
				require.ErrorIs(t, err, client.OneSite)
				nodetest.Join(c.at(east), c.at(west))
				err = change(c, thief, id)
				require.ErrorIs(t, err, client.Denied)
				require.ErrorContains(t, err, "revoked")
			})
		})
	}
}

// East is as a site that wakes from a pause: it has missed no call to west, and has not yet asked for the news.
func TestF189_ASiteThatStoodStillIssuesNoRecoveryCredentialForASuspendedAdministrator(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		thief := c.issue("laptop", client.RoleAdmin)[east]
		rescue := []client.Grant{{Name: "rescue", Roles: client.RoleSource, Recovery: time.Hour}}
		c.must(thief.Issue(c.ctx, rescue)) // a node's first change after its start asks the twin anyway
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "records.level" || call.FromSite(west) && (call.Method == "twin.touch" || c.handsOver(call)) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, c.revoke("west"), client.OneSite)
		require.NoError(t, c.listAs(thief), "east has not heard")
		_, err := thief.Issue(c.ctx, rescue)
		require.ErrorContains(t, err, "suspended")
	})
}
