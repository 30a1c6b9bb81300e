package revocations_test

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

func questions(c nodetest.TwoSites, kept, erased client.BackupID) map[string]question {
	ctx := c.Ctx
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

func changeEverything(c nodetest.TwoSites, kept, erased client.BackupID) {
	admin := c.Client("")
	require.NoError(c.T, c.Erase(erased))
	c.Must(admin.Lock(c.Ctx, kept, client.Span{Years: 1}))
	c.Must(admin.HoldSources(c.Ctx, "records", "court", "order 7"))
	c.Must(admin.OpenCase(c.Ctx, "DSR-1", []string{"a"}, []string{"*"}, time.Time{}))
	require.NoError(c.T, c.Revoke(""))
	require.NoError(c.T, admin.SetQuota(c.Ctx, client.Quota{Sources: "records", Bytes: 1 << 30}))
	require.NoError(c.T, admin.RevokeS3Key(c.Ctx, "stolen"))
	require.NoError(c.T, admin.SetJob(c.Ctx, &client.Job{Name: "j", Sources: []string{"*"}, Paths: []string{"/srv"}, Window: "22:00-06:00"}))
	c.SetPolicy(time.Hour, 0)
	c.Issue("alice", client.RoleCompliance)
	_, err := c.Issue("root", client.RoleAdmin)[nodetest.West].Issue(c.Ctx, []client.Grant{{Name: "reader", Roles: client.RoleRestore}})
	require.ErrorIs(c.T, err, client.Denied)
}

// replaceRunningEast gives east new nodes, while its old ones run on behind a cut.
func replaceRunningEast(c nodetest.TwoSites) {
	old := c.At(nodetest.East)
	c.Cut()
	added := c.ReshapeBy(c.Client("west"), c.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, nodetest.East, 0, len(old)))
	c.Boot(added)
	c.Healthy()
}

// Each client has the old map and may read only from east. It can reach west, which knows better.
func TestH11_NoQuestionGetsAnOldAnswerWhileTheClientReachesASiteThatKnowsBetter(t *testing.T) {
	for name, outdate := range map[string]func(c nodetest.TwoSites, change func()){
		"on images": func(c nodetest.TwoSites, change func()) { nodetest.RestartCutOff(c.Steered, change) },
		"on images that lack one record": func(c nodetest.TwoSites, _ func()) {
			nodetest.RestartCutOff(c.Steered, func() { require.NoError(c.T, c.Client("").RevokeS3Key(c.Ctx, "stolen")) })
		},
		"replaced": func(c nodetest.TwoSites, change func()) {
			replaceRunningEast(c)
			change()
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				o := nodetest.Office{T: t, Client: c.Client("west"), Cluster: c.Cluster, Ctx: c.Ctx}
				kept, erased := o.Save(nodetest.Text("a"), client.BackupOptions{Source: "records"}), o.Save(nodetest.Text("a"), client.BackupOptions{Source: "mail"})
				c.Issue("laptop", client.RoleSource)
				c.Must(o.IssueS3Key(c.Ctx, "stolen", "db-*"))
				questions, askers := questions(c, kept, erased), map[string]*client.Client{}
				for name := range questions {
					askers[name] = c.Client("east")
				}
				outdate(c, func() { changeEverything(c, kept, erased) })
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
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id := c.Save("east", "records")
		c.CutAtTheNextMap()
		require.ErrorIs(t, nodetest.HoldKinds["source"].Place(c.Ctx, c.Client("east"), id), client.Unknown)
		require.Equal(t, []client.BackupID{id}, c.Saved("west"))
	})
}

func TestF196_TwoRestartedSitesThatHaveEachRevokedAloneListTheirCredentials(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		for _, name := range nodetest.SiteNames {
			c.Issue(name, client.RoleSource)
		}
		c.Halt(c.Machines)
		c.Prepare(c.Machines)
		nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
		c.Run(c.Machines)
		time.Sleep(2 * nodetest.SettleTime)
		for _, name := range nodetest.SiteNames {
			_, err := c.Client(name).Revoke(c.Ctx, name)
			require.ErrorIs(t, err, client.OneSite)
		}
		for _, name := range nodetest.SiteNames {
			require.Equal(t, "revoked", stateOf(c, name))
		}
		all, err := c.Client("").Credentials(c.Ctx, "")
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(all, func(r client.Credential) bool { return r.State != "revoked" }), 2)
	})
}
