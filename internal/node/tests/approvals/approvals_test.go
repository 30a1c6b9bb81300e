// Package approvals tests on whole nodes that no one person can destroy or read everything (R29).
package approvals

import (
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

type office = nodetest.Office

func steered(t *testing.T, run func(office, *nodetest.Steered)) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		run(office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()}, s)
	})
}

func with(o office, config *client.Config) office {
	var err error
	o.Client, err = client.New(config, client.Options{Cache: client.NoCache{}, Network: &o.Cluster.Network})
	require.NoError(o, err)
	o.Cluster.Clients = append(o.Cluster.Clients, o.Client)
	return o
}

func issued(by office, grant client.Grant) office {
	by.Helper()
	configs, err := by.Issue(by.Ctx, []client.Grant{grant})
	require.NoError(by, err)
	return with(by, configs[0])
}

func person(by office, name string, roles client.Roles) office {
	by.Helper()
	return issued(by, client.Grant{Name: name, Roles: roles})
}

func errOf[T any](_ T, err error) error { return err }

func issue(by office, grants ...client.Grant) error { return errOf(by.Issue(by.Ctx, grants)) }

// waiting returns the request that an error names.
func waiting(o office, err error) string {
	o.Helper()
	require.Equal(o, client.Denied, client.KindOf(err), "%v", err)
	found := regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(err.Error())
	require.NotNil(o, found, "%v", err)
	return found[1]
}

func approve(officer office, refusal error) {
	officer.Helper()
	require.NoError(officer, errOf(officer.Approve(officer.Ctx, waiting(officer, refusal))))
}

func files() client.Input {
	return client.FromFS(&nodetest.Ward{Files: []string{"a", "b"}})
}

func save(o office, source string) client.BackupID {
	return o.Save(files(), client.BackupOptions{Source: source})
}

func TestR29_PowerfulCredentialsNeedAnOfficerOnceThereHasBeenOne(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		admin := person(o, "root", client.RoleAdmin)
		person(admin, "early", client.RoleRestore)
		require.ErrorIs(o, issue(admin, client.Grant{Name: "x", Roles: client.RoleCompliance}, client.Grant{Name: "y", Roles: client.RoleCompliance}), client.Denied)
		alice := person(admin, "alice", client.RoleCompliance)
		for _, grant := range []client.Grant{
			{Name: "desk", Roles: client.RoleRestore, Source: "laptop-*"},
			{Name: "cron", Roles: client.RoleSource, Source: "*"},
			{Name: "endpoint", Roles: client.RoleSource, Source: "s3:db"},
			{Name: "root", Roles: client.RoleCompliance},
		} {
			before := o.Actions()["credential-issue"]
			id := waiting(o, issue(admin, grant))
			require.Equal(o, id, waiting(o, issue(admin, grant)), "asking again is the same request")
			require.ErrorIs(o, errOf(admin.Approve(o.Ctx, id)), client.Denied)
			require.NoError(o, errOf(alice.Approve(o.Ctx, id)))
			require.Equal(o, before, o.Actions()["credential-issue"], "nothing is queued")
			waiting(o, errOf(admin.Invite(o.Ctx, []client.Grant{grant}, time.Hour)))
			require.NoError(o, issue(admin, grant))
			require.NotEqual(o, id, waiting(o, issue(admin, grant)), "an approval serves once")
			require.ErrorIs(o, errOf(alice.Approve(o.Ctx, id)), client.NotFound)
		}
		person(admin, "laptop-1", client.RoleSource)
		person(admin, "ann", client.RoleAuditor)
	})
}

func TestR29_OfRacingRequestsOneUsesTheApproval(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		grant := client.Grant{Name: "bob", Roles: client.RoleRestore}
		approve(alice, issue(admin, grant))
		var all sync.WaitGroup
		var made atomic.Int32
		for range 8 {
			all.Go(func() {
				if issue(admin, grant) == nil {
					made.Add(1)
				}
			})
		}
		all.Wait()
		listed, err := o.Credentials(o.Ctx, "bob")
		require.NoError(o, err)
		require.Len(o, listed, 1)
		require.EqualValues(o, 1, made.Load())
	})
}

func TestR29_AnApprovalOutlastsARestartAndARequestThatFails(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		grant := client.Grant{Name: "bob", Roles: client.RoleRestore}
		approve(alice, issue(admin, grant))
		s.Halt(s.Machines)
		s.Boot(s.Machines)
		s.Healthy()
		var broken atomic.Bool
		broken.Store(true)
		s.Steer(func(call *nodetest.HeldCall) error {
			if broken.Load() && call.Method == "enrol.log" {
				return vault.Errorf(vault.Unavailable, "the registry is out of reach")
			}
			return call.Send()
		})
		require.ErrorIs(o, issue(admin, grant), client.Unavailable)
		require.Equal(o, 1, o.Actions()["approval-use"])
		broken.Store(false)
		require.NoError(o, issue(admin, grant))
		waiting(o, issue(admin, grant))
	})
}

func TestR29_AnS3KeyNeedsAnOfficerOnlyForBucketsThatExist(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		key, err := admin.IssueS3Key(o.Ctx, "first", "db-*")
		require.NoError(o, err)
		session, err := o.ObjectStore().Open(o.Ctx, key.AccessKey, "db-1")
		require.NoError(o, err)
		require.NoError(o, session.ChangeBucket(o.Ctx, api.BucketChange_CREATE, &api.Bucket{Name: "db-1"}))
		require.NoError(o, errOf(admin.IssueS3Key(o.Ctx, "apart", "web-*")))
		approve(alice, errOf(admin.IssueS3Key(o.Ctx, "second", "*")))
		require.NoError(o, errOf(admin.IssueS3Key(o.Ctx, "second", "*")))
	})
}

func TestR29_NobodyApprovesThroughASecondName(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		alice := person(o, "alice", client.RoleAdmin|client.RoleCompliance)
		grant := client.Grant{Name: "reader", Roles: client.RoleRestore}
		alias := person(alice, "alias", client.RoleAdmin)
		for _, requester := range []office{alice, alias, person(alias, "alias-2", client.RoleAdmin)} {
			require.ErrorIs(o, errOf(alice.Approve(o.Ctx, waiting(o, issue(requester, grant)))), client.Denied)
		}
		root := person(o, "root", client.RoleAdmin)
		approve(alice, issue(root, grant))
		waiting(o, issue(person(alice, "root", client.RoleAdmin), grant)) // the approval is for root's own credential
	})
}

func TestR29_RevokingAnOfficerTakesTwoAndEndsHerApprovals(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		grant := client.Grant{Name: "bob", Roles: client.RoleCompliance}
		approve(alice, issue(admin, grant))
		approve(alice, errOf(admin.Revoke(o.Ctx, "alice")))
		require.NoError(o, errOf(admin.Revoke(o.Ctx, "alice")))
		require.NoError(o, errOf(admin.Revoke(o.Ctx, "alice")), "a repeat, as after exit 6")
		waiting(o, issue(admin, grant))
	})
}

func TestR29_AnothersHoldAndAPolicyThatKeepsLessNeedASecondOfficer(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin, alice, id := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance), save(o, "mail")
		keepFor := func(days int64) error {
			var seen *client.Policies
			s.Await("the last change to take effect", func() bool {
				var err error
				seen, err = admin.Policies(o.Ctx)
				return err == nil && !seen.Waiting()
			})
			rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: days * int64(24*time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
			return errOf(admin.SetPolicy(o.Ctx, seen, "all", rules))
		}
		require.NoError(o, errOf(o.Hold(o.Ctx, id, "court", "order")))
		require.NoError(o, errOf(alice.Release(o.Ctx, id, "court", "over")), "the only officer")
		require.NoError(o, keepFor(30))

		bob := person(o, "bob", client.RoleCompliance)
		for range 2 { // the first approval does not cover the second hold
			require.NoError(o, errOf(alice.Hold(o.Ctx, id, "court", "order")))
			require.NoError(o, errOf(alice.HoldSources(o.Ctx, "mail", "inquiry", "order")))
			onBackup, onSource := errOf(bob.Release(o.Ctx, id, "court", "over")), errOf(bob.ReleaseSources(o.Ctx, "mail", "inquiry", "over"))
			approve(alice, onBackup)
			approve(alice, onSource)
			listing, err := o.Describe(o.Ctx, id)
			require.NoError(o, err)
			require.Len(o, listing.Holds, 2)
			require.NoError(o, errOf(bob.Release(o.Ctx, id, "court", "over")))
			require.NoError(o, errOf(bob.ReleaseSources(o.Ctx, "mail", "inquiry", "over")))
		}
		require.NoError(o, errOf(bob.Hold(o.Ctx, id, "own", "order")))
		require.NoError(o, errOf(bob.Release(o.Ctx, id, "own", "over")))

		require.NoError(o, keepFor(60))
		approve(bob, keepFor(45))
		waiting(o, keepFor(1))
		require.NoError(o, keepFor(45))
	})
}

func TestR29_ErasuresBeyondTheDaysLimitNeedASecondOfficer(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		alice, bob := person(o, "alice", client.RoleCompliance), person(o, "bob", client.RoleCompliance)
		first, second, third := save(o, "mail"), save(o, "mail"), save(o, "mail")
		others := make([]client.BackupID, 99)
		for i := range others {
			others[i][15] = byte(i)
		}
		require.NoError(o, alice.PlanErasures(o.Ctx, others, ""))
		require.NoError(o, errOf(bob.Erase(o.Ctx, first)))
		waiting(o, errOf(bob.Erase(o.Ctx, second)))
		_, _, err := bob.Redact(o.Ctx, second, []string{"a"})
		waiting(o, err)

		approve(alice, bob.PlanErasures(o.Ctx, []client.BackupID{second, third}, "DSR-1"))
		waiting(o, errOf(alice.Erase(o.Ctx, third)))
		_, _, err = bob.Redact(o.Ctx, second, []string{"a"})
		require.NoError(o, err)
		require.NoError(o, errOf(bob.Erase(o.Ctx, third)))
		waiting(o, errOf(bob.Erase(o.Ctx, save(o, "mail"))))
	})
}

func TestARestoreCredentialSeesOnlyItsSources(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		laptop, database := save(o, "laptop-1"), save(o, "db")
		desk := issued(o, client.Grant{Name: "desk", Roles: client.RoleRestore, Source: "laptop-*"})
		walk := func(id client.BackupID) error {
			return desk.Walk(o.Ctx, id, "", func(*client.Entry) error { return nil })
		}
		require.NoError(o, walk(laptop))
		require.ErrorIs(o, walk(database), client.Denied)
		var listed []client.BackupID
		for l, err := range desk.List(o.Ctx, "") {
			require.NoError(o, err)
			listed = append(listed, l.ID)
		}
		require.Equal(o, []client.BackupID{laptop}, listed)
		require.ErrorIs(o, errOf(desk.Backup(o.Ctx, files(), client.BackupOptions{Source: "laptop-1"})), client.Denied)
	})
}

func TestACredentialFromTheSecretsFileIsAuditedOnceAndRaisesAnAlert(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		expires := time.Now().AddDate(1, 0, 0).Unix()
		for _, id := range []vault.Identity{
			{Name: "admin", Roles: vault.RoleAdmin, Expires: expires},
			{Name: "stray", Roles: vault.RoleSource, Source: "db", Expires: expires},
		} {
			user := o.As(id)
			for range 3 {
				for _, err := range user.List(o.Ctx, "") {
					require.NoError(o, err)
				}
				time.Sleep(time.Second)
			}
		}
		require.Equal(o, 2, o.Actions()["credential-from-secrets"])
		status, err := o.Status(o.Ctx)
		require.NoError(o, err)
		require.Contains(o, strings.Join(status.Warnings, "\n"), `"stray" was made from secrets.json`)
		require.NotContains(o, strings.Join(status.Warnings, "\n"), `"admin"`)
	})
}

func TestN65_ACredentialForASourceWithBackupsNeedsAnOfficer(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin := person(o, "root", client.RoleAdmin)
		db, fresh := client.Grant{Name: "db", Roles: client.RoleSource}, client.Grant{Name: "fresh", Roles: client.RoleSource}
		spare := client.Grant{Name: "spare", Roles: client.RoleSource, Source: "db", Recovery: time.Hour}
		id := save(o, "db")
		require.NoError(o, issue(admin, db), "there has been no officer")

		alice := person(o, "alice", client.RoleCompliance)
		require.NoError(o, issue(admin, fresh), "it has no backups")
		for _, grants := range [][]client.Grant{{fresh, db}, {spare}} {
			approve(alice, errOf(admin.Invite(o.Ctx, grants, time.Hour)))
			require.NoError(o, errOf(admin.Invite(o.Ctx, grants, time.Hour)))
			waiting(o, errOf(admin.Invite(o.Ctx, grants, time.Hour)))
		}

		half := len(s.Machines) / 2
		for _, away := range [][]*nodetest.Machine{s.Machines[:half], s.Machines[half:]} {
			s.Halt(away)
			approve(alice, issue(admin, spare))
			require.NoError(o, issued(admin, spare).Walk(o.Ctx, id, "", func(*client.Entry) error { return nil }))
			s.Boot(away)
			s.Healthy()
		}
	})
}
