package approvals

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var (
	reader = client.Grant{Name: "reader", Roles: client.RoleRestore}
	rescue = client.Grant{Name: "rescue", Roles: client.RoleSource, Source: "db", Recovery: time.Hour}
	kiosks = client.Grant{Name: "kiosks", Roles: client.RoleAdmin | client.RoleSource, Source: "kiosk-*"}
)

func read(o office, id client.BackupID) error {
	return o.Walk(o.Ctx, id, "", func(*client.Entry) error { return nil })
}

func fromSecrets(o office, name string, roles vault.Roles) office {
	return o.As(vault.Identity{Name: name, Roles: roles, Expires: time.Now().AddDate(1, 0, 0).Unix()})
}

// at is with, for one site alone.
func at(o office, config *client.Config, siteName string) office {
	var err error
	o.Client, err = client.New(config, client.Options{Site: siteName, Cache: client.NoCache{}, Network: &o.Cluster.Network})
	require.NoError(o, err)
	o.Cluster.Clients = append(o.Cluster.Clients, o.Client)
	return o
}

func TestH3_AnOfficerApprovesNoAdministratorWhomSheMadeWithApproval(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		founder := fromSecrets(o, "admin", vault.RoleAdmin)
		alice := person(founder, "alice", client.RoleAdmin|client.RoleCompliance)
		second := client.Grant{Name: "bob", Roles: client.RoleCompliance}
		approve(alice, issue(founder, second))
		bob := issued(founder, second)
		for _, grant := range []client.Grant{kiosks, {Name: "carol", Roles: client.RoleAdmin | client.RoleCompliance}} {
			approve(bob, issue(alice, grant))
			made := issued(alice, grant)
			for _, requester := range []office{made, person(made, "heir", client.RoleAdmin)} {
				refusal := issue(requester, reader)
				require.ErrorIs(o, errOf(alice.Approve(o.Ctx, waiting(o, refusal))), client.Denied)
				approve(bob, refusal)
			}
		}
	})
}

func TestH4_OldDisksDoNotSwitchApprovalsOff(t *testing.T) {
	for name, enrol := range map[string]func(admin office){
		"issued": func(admin office) { person(admin, "alice", client.RoleCompliance) },
		"invited": func(admin office) {
			tokens, err := admin.Invite(admin.Ctx, []client.Grant{{Name: "alice", Roles: client.RoleCompliance}}, time.Hour)
			require.NoError(admin, err)
			options := client.Options{Cache: client.NoCache{}, Network: &admin.Cluster.Network}
			require.NoError(admin, errOf(client.Enrol(admin.Ctx, tokens[0], admin.TempDir()+"/alice.json", options)))
		},
		"from the secrets": func(admin office) {
			require.NoError(admin, fromSecrets(admin, "alice", vault.RoleCompliance).Register(admin.Ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			steered(t, func(o office, s *nodetest.Steered) {
				admin := person(o, "root", client.RoleAdmin)
				rollBack := s.Snapshot(s.Machines)
				enrol(admin)
				rollBack()
				s.BootAndSettle(s.Machines)
				require.ErrorIs(o, issue(admin, reader), client.Unavailable)
				for _, siteName := range nodetest.SiteNames {
					_, _ = admin.AcceptOld(o.Ctx, siteName, "the disks are lost") // the first may open both
				}
				s.Healthy()
				waiting(o, issue(admin, reader))
				waiting(o, errOf(admin.Revoke(o.Ctx, "alice")))
			})
		})
	}
}

func TestH4_ACellThatHasNotMetItsTwinWaivesNoApproval(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		o := office{T: t, Client: c.Admin, Cluster: c.Cluster, Ctx: t.Context()}
		alice, id := person(o, "alice", client.RoleCompliance), c.Save("east", c.Source)
		east, west := c.First[:len(c.First)/2], c.First[len(c.First)/2:]
		images := c.CopyDisks(east)
		require.NoError(t, errOf(person(o, "bob", client.RoleCompliance).Hold(o.Ctx, id, "court", "order")))
		c.Halt(west)
		c.PutBack(east, images)
		c.BootAndSettle(east)
		require.ErrorIs(t, errOf(alice.Release(o.Ctx, id, "court", "none")), client.Unavailable)
		c.Boot(west)
		c.Healthy()
		waiting(o, errOf(alice.Release(o.Ctx, id, "court", "none")))
	})
}

func TestH5_AParkedBackupCountsAsABackup(t *testing.T) {
	t.Parallel()
	steered(t, func(o office, s *nodetest.Steered) {
		configs, err := o.Issue(o.Ctx, []client.Grant{{Name: "root", Roles: client.RoleAdmin}, {Name: "pc", Roles: client.RoleSource}})
		require.NoError(o, err)
		person(o, "alice", client.RoleCompliance)
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(o, errOf(s.Client("west").Revoke(o.Ctx, "pc")), client.OneSite)
		require.ErrorIs(o, errOf(at(o, configs[1], "east").Backup(o.Ctx, files(), client.BackupOptions{Source: "pc", Park: true})), client.OneSite)
		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		for _, siteName := range nodetest.SiteNames {
			waiting(o, issue(at(o, configs[0], siteName), client.Grant{Name: "pc", Roles: client.RoleSource}))
		}
	})
}

// These are the runbook's steps for outage day.
func TestH5_TheSurvivingSiteApprovesRecoveryCredentials(t *testing.T) {
	for survivor := range vault.Sites {
		for _, officerInReach := range []bool{true, false} {
			t.Run(fmt.Sprint(nodetest.SiteNames[survivor], " officer ", officerInReach), func(t *testing.T) {
				t.Parallel()
				steered(t, func(o office, s *nodetest.Steered) {
					admin, officer, id := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance), save(o, "db")
					if s.Halt(s.Site(1 - survivor)); !officerInReach {
						officer = fromSecrets(o, "carol", vault.RoleCompliance)
					}
					approve(officer, issue(admin, rescue))
					require.NoError(o, read(issued(admin, rescue), id))
					approve(officer, issue(admin, rescue)) // each serves once

					s.Halt(s.Site(survivor))
					s.BootAndSettle(s.Site(survivor))
					approve(officer, issue(admin, rescue)) // the disks may be from before the last was used
					require.NoError(o, read(issued(admin, rescue), id))
					s.Boot(s.Site(1 - survivor))
					s.Healthy()
					require.Equal(o, 2, o.Actions()["approval-use"])
				})
			})
		}
	}
}

func TestH5_AnOfficerFindsARequestOnEitherSideOfACut(t *testing.T) {
	t.Parallel()
	steered(t, func(o office, s *nodetest.Steered) {
		configs, err := o.Issue(o.Ctx, []client.Grant{{Name: "root", Roles: client.RoleAdmin}})
		require.NoError(o, err)
		alice := person(o, "alice", client.RoleCompliance)
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(nodetest.SettleTime)
		for _, siteName := range nodetest.SiteNames {
			admin := at(o, configs[0], siteName)
			refusal := issue(admin, rescue)
			listed, err := alice.Approvals(o.Ctx)
			require.NoError(o, err)
			require.True(o, slices.ContainsFunc(listed, func(a client.Approval) bool { return a.ID == waiting(o, refusal) }))
			approve(alice, refusal)
			require.NoError(o, issue(admin, rescue))
		}
	})
}

func TestH12_AJobsKeepIsApprovedOnlyForWhatItSaves(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		person(o, "bob", client.RoleCompliance)
		set := func(path string, exclude ...string) error {
			job := &client.Job{Name: "j", Sources: []string{"*"}, Paths: []string{path}, Exclude: exclude, Window: "22:00-06:00", Keep: "1h"}
			return admin.SetJob(o.Ctx, job)
		}
		approve(alice, set("/scratch", "*.dcm"))
		waiting(o, set("/home", "*.dcm"))
		require.NoError(o, set("/scratch", "*.dcm"))
		waiting(o, set("/home", "*.dcm"))
		waiting(o, set("/scratch"))
		for entry, err := range o.Audit(o.Ctx) {
			require.NoError(o, err)
			require.NotContains(o, fmt.Sprint(entry), "/scratch")
		}
	})
}

func TestR29_ADevelopmentClustersOwnCredentialApprovesThoseWhomItMade(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		person(o, "alice", client.RoleCompliance)
		approve(o, issue(person(o, "root", client.RoleAdmin), reader))
	})
}
