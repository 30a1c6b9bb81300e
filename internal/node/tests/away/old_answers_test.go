package away_test

import (
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func count[T any](all iter.Seq2[T, error], wanted func(T) bool) (n int, _ error) {
	for one, err := range all {
		if err != nil {
			return 0, err
		}
		if wanted == nil || wanted(one) {
			n++
		}
	}
	return n, nil
}

// question is one that changeEverything gives another answer.
type question func(*client.Client) (any, error)

func (c twoSites) questions(kept, erased client.BackupID) map[string]question {
	ctx := c.ctx
	return map[string]question{
		"backups": func(to *client.Client) (any, error) { return count(to.List(ctx, ""), nil) },
		"details": func(to *client.Client) (any, error) {
			return count(to.Backups(ctx, client.ListOptions{Details: true}), nil)
		},
		"search": func(to *client.Client) (any, error) { return count(to.Search(ctx, []string{"a"}, []string{"*"}), nil) },
		"trail": func(to *client.Client) (any, error) {
			return count(to.Audit(ctx), func(e *client.AuditEvent) bool { return e.Action == "erase" })
		},
		"lock": func(to *client.Client) (any, error) {
			left, err := to.LocksLeft(ctx, []client.BackupID{kept})
			return left[kept] > 0, err
		},
		"policies": func(to *client.Client) (any, error) {
			set, err := to.Policies(ctx)
			return len(set.GetPolicies()), err
		},
		"cases":        func(to *client.Client) (any, error) { return count(to.Cases(ctx), nil) },
		"cases in":     func(to *client.Client) (any, error) { return to.OpenCasesIn(ctx, kept) },
		"source holds": func(to *client.Client) (any, error) { return to.SourceHolds(ctx) },
		"credentials":  func(to *client.Client) (any, error) { return to.Credentials(ctx, "laptop") },
		"quotas":       func(to *client.Client) (any, error) { return to.Quotas(ctx) },
		"usage":        func(to *client.Client) (any, error) { return to.Usage(ctx, "records") },
		"S3 keys":      func(to *client.Client) (any, error) { return to.S3Keys(ctx) },
		"jobs":         func(to *client.Client) (any, error) { return to.Jobs(ctx) },
		"approvals":    func(to *client.Client) (any, error) { return to.Approvals(ctx) },
	}
}

func (c twoSites) must(_ any, err error) {
	c.T.Helper()
	require.NoError(c.T, err)
}

func (c twoSites) changeEverything(kept, erased client.BackupID) {
	admin := c.Client("")
	require.NoError(c.T, c.erase(erased))
	c.must(admin.Lock(c.ctx, kept, client.Span{Years: 1}))
	c.must(admin.HoldSources(c.ctx, "records", "court", "order 7"))
	c.must(admin.OpenCase(c.ctx, "DSR-1", []string{"a"}, []string{"*"}, time.Time{}))
	require.NoError(c.T, c.revoke(""))
	require.NoError(c.T, admin.SetQuota(c.ctx, client.Quota{Sources: "records", Bytes: 1 << 30}))
	require.NoError(c.T, admin.RevokeS3Key(c.ctx, "stolen"))
	require.NoError(c.T, admin.SetJob(c.ctx, &client.Job{Name: "j", Sources: []string{"*"}, Paths: []string{"/srv"}, Window: "22:00-06:00"}))
	c.SetPolicy(time.Hour, 0)
	c.issue("alice", client.RoleCompliance)
	_, err := c.issue("root", client.RoleAdmin)[west].Issue(c.ctx, []client.Grant{{Name: "reader", Roles: client.RoleRestore}})
	require.ErrorIs(c.T, err, client.Denied)
}

// replaceRunningEast gives east new nodes, while its old ones run on behind a cut.
func (c twoSites) replaceRunningEast() {
	old := c.at(east)
	c.cut()
	added := c.ReshapeBy(c.Client("west"), c.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, east, 0, len(old)))
	c.Boot(added)
	c.Healthy()
}

// Each client has the old map and may read only from east. It can reach west, which knows better.
func TestH11_NoQuestionGetsAnOldAnswerWhileTheClientReachesASiteThatKnowsBetter(t *testing.T) {
	for name, outdate := range map[string]func(c twoSites, change func()){
		"on images": func(c twoSites, change func()) { nodetest.RestartCutOff(c.Steered, change) },
		"on images that lack one record": func(c twoSites, _ func()) {
			nodetest.RestartCutOff(c.Steered, func() { require.NoError(c.T, c.Client("").RevokeS3Key(c.ctx, "stolen")) })
		},
		"replaced": func(c twoSites, change func()) {
			c.replaceRunningEast()
			change()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				o := nodetest.Office{T: t, Client: c.Client("west"), Cluster: c.Cluster, Ctx: c.ctx}
				kept, erased := o.Save(nodetest.Text("a"), client.BackupOptions{Source: "records"}), o.Save(nodetest.Text("a"), client.BackupOptions{Source: "mail"})
				c.issue("laptop", client.RoleSource)
				c.must(o.IssueS3Key(c.ctx, "stolen", "db-*"))
				questions, askers := c.questions(kept, erased), map[string]*client.Client{}
				for name := range questions {
					askers[name] = c.Client("east")
				}
				outdate(c, func() { c.changeEverything(kept, erased) })
				for _, name := range slices.Sorted(maps.Keys(questions)) {
					truth, err := questions[name](c.Client("west"))
					require.NoError(t, err, name)
					answer, err := questions[name](askers[name])
					if client.KindOf(err) != client.Unavailable && assert.NoError(t, err, name) {
						assert.Equal(t, asJSON(t, truth), asJSON(t, answer), name)
					}
				}
			})
		})
	}
}

func asJSON(t *testing.T, value any) string {
	raw, err := json.Marshal(value)
	require.NoError(t, err)
	return string(raw)
}

func TestF195_AChangeToTheHoldsThatACutInterruptedStopsNoListing(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		id := c.Save("east", "records")
		c.cutAtTheNextMap()
		require.ErrorIs(t, holdKinds["source"].place(c.ctx, c.Client("east"), id), client.Unknown)
		require.Equal(t, []client.BackupID{id}, c.saved("west"))
	})
}

func TestF196_TwoRestartedSitesThatHaveEachRevokedAloneListTheirCredentials(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		for _, name := range nodetest.SiteNames {
			c.issue(name, client.RoleSource)
		}
		c.Halt(c.Machines)
		c.Prepare(c.Machines)
		nodetest.Split(c.at(east), c.at(west))
		c.Run(c.Machines)
		time.Sleep(2 * nodetest.SettleTime)
		for _, name := range nodetest.SiteNames {
			_, err := c.Client(name).Revoke(c.ctx, name)
			require.ErrorIs(t, err, client.OneSite)
		}
		for _, name := range nodetest.SiteNames {
			require.Equal(t, "revoked", c.stateOf(name))
		}
		all, err := c.Client("").Credentials(c.ctx, "")
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(all, func(r client.Credential) bool { return r.State != "revoked" }), 2)
	})
}
