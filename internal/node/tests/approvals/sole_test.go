package approvals

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func ofSource(name, source string) client.Grant {
	return client.Grant{Name: name, Roles: client.RoleSource, Source: source}
}

// invited returns a function that spends a new token, always on the same machine.
func invited(by office, grant client.Grant) func() error {
	by.Helper()
	tokens, err := by.Invite(by.Ctx, []client.Grant{grant}, time.Hour)
	require.NoError(by, err)
	path := by.TempDir() + "/client.json"
	return func() error {
		return errOf(client.Enrol(by.Ctx, tokens[0], path, client.Options{Cache: client.NoCache{}, Network: &by.Cluster.Network}))
	}
}

func TestH5_AKeptTokenNeedsApprovalOnceItsSourceHasBackups(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin|client.RoleCompliance), person(o, "alice", client.RoleCompliance)
		spend := invited(admin, ofSource("db", "db"))
		save(o, "db")
		refusal := spend()
		require.ErrorContains(o, errOf(admin.Approve(o.Ctx, waiting(o, refusal))), "another officer", "its maker may be the one who holds it")
		approve(alice, refusal)
		require.NoError(o, spend())
	})
}

func TestH5_ASourceGetsOneCredentialWithoutApproval(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		kept, machine := invited(admin, ofSource("spare", "db")), invited(admin, ofSource("db", "db"))
		require.NoError(o, machine(), "an unspent token is in nobody's way")
		waiting(o, kept())
		waiting(o, issue(admin, ofSource("spare", "db")))
		waiting(o, issue(admin, client.Grant{Name: "spare", Roles: client.RoleSource | client.RoleAuditor, Source: "db"}))
		waiting(o, issue(admin, ofSource("one", "pair"), ofSource("two", "pair")))
		waiting(o, issue(admin, client.Grant{Name: "new", Roles: client.RoleSource, Recovery: time.Hour}))

		standby := ofSource("standby", "db")
		approve(alice, errOf(admin.Invite(o.Ctx, []client.Grant{standby}, time.Hour)))
		require.NoError(o, invited(admin, standby)(), "an approved token is not asked about again")

		require.NoError(o, issue(admin, ofSource("web", "web")))
		require.NoError(o, errOf(admin.Revoke(o.Ctx, "web")))
		require.NoError(o, issue(admin, ofSource("web", "web")), "the first no longer works")
	})
}

func TestH5_OfRacingCredentialsForOneSourceOnePasses(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		admin := person(o, "root", client.RoleAdmin)
		person(o, "alice", client.RoleCompliance)
		var tries []func() error
		for range 4 {
			tries = append(tries, invited(admin, ofSource("db", "db")), func() error { return issue(admin, ofSource("db", "db")) })
		}
		passed := make(chan bool, len(tries))
		var all sync.WaitGroup
		for _, try := range tries {
			all.Go(func() {
				if try() == nil {
					passed <- true
				}
			})
		}
		all.Wait()
		require.Len(o, passed, 1)
	})
}

// beforeUpgrade runs a test on a cluster at format level 3.
func beforeUpgrade(t *testing.T, run func(office)) {
	older := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, older, func(t *testing.T, s *nodetest.Steered) {
		run(office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()})
	})
}

func TestH5_CredentialsFromBeforeTheUpgradeCount(t *testing.T) {
	t.Parallel()
	beforeUpgrade(t, func(o office) {
		admin := person(o, "root", client.RoleAdmin)
		person(o, "alice", client.RoleCompliance)
		kept := invited(admin, ofSource("db", "db"))
		require.NoError(o, issue(admin, ofSource("db", "db")))
		require.NoError(o, errOf(o.FinishUpgrade(o.Ctx)))
		waiting(o, kept())
		require.NoError(o, issue(admin, ofSource("web", "web")), "this builds the index of sources")
		waiting(o, kept())
	})
}

func TestZ17_S3KeysEndWithTheCredentialThatIssuedThem(t *testing.T) {
	t.Parallel()
	beforeUpgrade(t, func(o office) {
		ana, bo, cy := person(o, "ana", client.RoleAdmin), person(o, "bo", client.RoleAdmin), person(o, "cy", client.RoleAdmin)
		keys := map[string]*client.S3Key{}
		issueKey := func(by office, name string) {
			var err error
			keys[name], err = by.IssueS3Key(o.Ctx, name, "db-*")
			require.NoError(o, err)
		}
		issueKey(ana, `old", as X, `)
		issueKey(bo, "bo's old")
		require.NoError(o, errOf(o.FinishUpgrade(o.Ctx)))
		issueKey(ana, "new")
		issueKey(bo, "bo's new")
		issueKey(cy, "cy's")
		requireWorking := func(want ...string) {
			o.Helper()
			var working []string
			for name, key := range keys {
				session, err := o.ObjectStore().Open(o.Ctx, key.AccessKey, "db-1")
				require.NoError(o, err)
				if session != nil {
					working = append(working, name)
				}
			}
			require.ElementsMatch(o, want, working)
		}
		listed, err := bo.S3Keys(o.Ctx)
		require.NoError(o, err)
		require.Equal(o, "bo", listed[1].IssuedBy, "that of an old key is in the audit trail")

		var ended []string
		require.NoError(o, errOf(bo.RevokeWith(o.Ctx, "ana", client.RevokeOptions{EndedS3Key: func(name string) { ended = append(ended, name) }})))
		require.Equal(o, []string{"new", `old", as X, `}, ended)
		require.Equal(o, 1, o.Actions()["s3-key revoke"])
		requireWorking("bo's old", "bo's new", "cy's")

		revoked, err := bo.RevokeWith(o.Ctx, "cy", client.RevokeOptions{KeepS3Keys: true})
		require.NoError(o, err)
		requireWorking("bo's old", "bo's new", "cy's")
		require.NoError(o, errOf(bo.Revoke(o.Ctx, revoked[0].Serial)))
		requireWorking("bo's old", "bo's new")
	})
}
