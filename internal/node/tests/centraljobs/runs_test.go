package centraljobs_test

import (
	"encoding/hex"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func filesJob() *client.Job {
	return &client.Job{Name: "files", Sources: []string{"*"}, Paths: []string{"/srv"}, Window: "22:00-06:00"}
}

// machine calls as an agent does, and knows of its jobs once it has been given them.
type machine struct {
	t    *testing.T
	to   *client.Client
	said *api.Machine
	// ended is the date of its last run.
	ended int64
}

func newMachine(t *testing.T, to *client.Client, source string) *machine {
	return &machine{t: t, to: to, said: &api.Machine{Source: source, Release: vault.Release}}
}

func (m *machine) orders() *api.Orders {
	m.t.Helper()
	time.Sleep(2 * time.Second) // nodes answer from a copy that is a second old
	return m.ordersNow()
}

func (m *machine) ordersNow() *api.Orders {
	m.t.Helper()
	orders, err := m.to.CheckIn(m.t.Context(), m.said)
	require.NoError(m.t, err)
	m.said.Jobs = nil
	for _, job := range orders.Jobs {
		m.said.Jobs = append(m.said.Jobs, &api.JobState{Job: job.Name, Ended: m.ended})
	}
	return orders
}

// request returns the ID of the request that the machine is given, once it has its jobs.
func (m *machine) request() string {
	m.t.Helper()
	if len(m.said.Jobs) == 0 {
		require.Empty(m.t, m.orders().Run)
	}
	return hex.EncodeToString(m.orders().Run)
}

func (m *machine) loseState() { m.said.Jobs, m.ended = nil, 0 }

func ask(t *testing.T, admin *client.Client, sources string) string {
	t.Helper()
	request, err := admin.RequestRun(t.Context(), sources)
	require.NoError(t, err)
	require.NotEmpty(t, request.ID)
	return request.ID
}

func TestZ8_ARequestReachesItsPatternUntilItExpires(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, job := c.Client(""), filesJob()
		job.Sources = []string{"db-1", "db-2", "web-*"}
		require.NoError(t, admin.SetJob(c.Ctx, job))
		require.ErrorIs(t, admin.RunJobs(c.Ctx, "mail*"), client.NotFound)
		require.ErrorIs(t, admin.RunJobs(c.Ctx, "db-?"), client.Invalid)
		db1, db2, web := newMachine(t, c.Client("east"), "db-1"), newMachine(t, c.Client("west"), "db-2"), newMachine(t, admin, "web-1")
		both := ask(t, admin, "db-*")
		require.Equal(t, []string{both, both, ""}, []string{db1.request(), db2.request(), web.request()})

		c.Skew(c.Machines, -10*time.Minute) // a later request counts, whatever its date
		one := ask(t, admin, "db-1")
		require.Equal(t, []string{one, both}, []string{db1.request(), db2.request()})
		c.Skew(c.Machines, api.RunRequestLife-5*time.Minute)
		require.Equal(t, []string{"", both}, []string{db1.request(), db2.request()})
		c.Skew(c.Machines, api.RunRequestLife)
		require.Empty(t, db2.request())
	})
}

func TestZ8_ARequestPassesOverAMachineThatEnrolsAfterIt(t *testing.T) { enrolAfterARequest(t, 0) }

func TestZ8_ARequestPassesOverAMachineThatEnrolsUnderSlowClocks(t *testing.T) {
	enrolAfterARequest(t, -5*time.Minute)
}

func enrolAfterARequest(t *testing.T, skew time.Duration) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, options := c.Client(""), client.Options{Cache: client.NoCache{}, Network: &c.Network}
		require.NoError(t, admin.SetJob(c.Ctx, filesJob()))
		tokens, err := admin.Invite(c.Ctx, []client.Grant{{Name: "early", Roles: client.RoleSource}, {Name: "late", Roles: client.RoleSource}}, time.Hour)
		require.NoError(t, err)
		enrolled := func(token, source string) *machine {
			config, err := client.Enrol(c.Ctx, token, filepath.Join(t.TempDir(), "client.json"), options)
			require.NoError(t, err)
			to, err := client.New(config, options)
			require.NoError(t, err)
			c.Clients = append(c.Clients, to)
			return newMachine(t, to, source)
		}
		early := enrolled(tokens[0], "early")
		first := ask(t, admin, "*")
		time.Sleep(time.Second)
		c.Skew(c.Machines, skew)
		late, issued := enrolled(tokens[1], "late"), newMachine(t, c.Issue("issued", client.RoleSource)[nodetest.West], "issued")
		require.Equal(t, []string{first, "", ""}, []string{early.request(), late.request(), issued.request()})

		c.Skew(c.Machines, -10*time.Minute)
		second := ask(t, admin, "*")
		require.Equal(t, []string{second, second, second}, []string{early.request(), late.request(), issued.request()})
	})
}

func TestZ8_ARequestPassesOverAMachineThatHasLostItsState(t *testing.T) {
	for _, release := range []string{"0.7.0", vault.Release} {
		t.Run(release, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				admin, m := c.Client(""), newMachine(t, c.Client("east"), "db")
				m.said.Release = release
				require.NoError(t, admin.SetJob(c.Ctx, filesJob()))
				carriedOut := ask(t, admin, "db")
				time.Sleep(2 * time.Minute)
				m.orders()
				m.loseState() // as if that answer was lost
				require.Equal(t, carriedOut, m.request(), "it is the machine's first agent")

				carriedOut = ask(t, admin, "db")
				require.Equal(t, carriedOut, m.request())
				m.loseState()
				m.to = c.Client("west") // whose nodes have yet to copy the last call
				require.Empty(t, m.ordersNow().Run)
				m.to = c.Client("east") // and those this one
				require.Empty(t, m.ordersNow().Run)

				ask(t, admin, "db") // while the machine is down
				time.Sleep(2 * time.Minute)
				m.loseState()
				require.Equal(t, []string{"", ""}, []string{m.request(), m.request()})
				time.Sleep(10 * time.Second)
				c.Halt(c.Machines)
				c.Boot(c.Machines)
				c.Healthy()
				require.Empty(t, m.request())

				ask(t, admin, "db") // a moment before the rebuilt machine starts
				m.loseState()
				require.Empty(t, m.request())
				require.Equal(t, ask(t, admin, "db"), m.request())
			})
		})
	}
}

func TestZ8_ARebuiltMachineThatChangesSiteInACutGetsNoSpentRequest(t *testing.T) {
	for _, release := range []string{"0.7.0", vault.Release} {
		for _, firstCall := range nodetest.SiteNames {
			t.Run(release+" first calls "+firstCall, func(t *testing.T) {
				nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
					to := map[string]*client.Client{"east": c.Client("east"), "west": c.Client("west")}
					require.NoError(t, to["east"].SetJob(c.Ctx, filesJob()))
					m := newMachine(t, to["east"], "db")
					if m.said.Release = release; release == vault.Release {
						m.said.StateId = 1
					}
					m.ended = time.Now().UnixMilli()
					m.orders()
					m.orders()
					time.Sleep(10 * time.Second) // west copies that
					id := ask(t, to["east"], "db")
					c.Cut()
					require.Equal(t, id, m.request())

					m.loseState()
					m.to = to[firstCall]
					require.Empty(t, m.orders().Run)
					m.to, m.said.StateId = to["west"], 2*m.said.StateId
					require.Equal(t, []string{"", ""}, []string{m.request(), m.request()})

					time.Sleep(nodetest.SettleTime)
					next, err := m.to.RequestRun(c.Ctx, "db")
					require.ErrorIs(t, err, client.OneSite)
					require.Equal(t, next.ID, m.request())
				})
			})
		}
	}
}

func TestZ8_ASiteThatReturnsGivesAnOldAgentNoSpentRequest(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		east := c.Client("east")
		require.NoError(t, east.SetJob(c.Ctx, filesJob()))
		m := newMachine(t, east, "db")
		m.said.Release = "0.7.0"
		id := ask(t, east, "db")
		c.StopSite(nodetest.West)
		require.Equal(t, id, m.request())
		m.loseState()
		require.Empty(t, m.request())

		c.Boot(c.At(nodetest.West))
		m.to = c.Client("west")
		for range 20 {
			require.Empty(t, m.ordersNow().Run)
			time.Sleep(time.Second)
		}
		require.Equal(t, ask(t, east, "db"), m.request())
	})
}

func TestZ8_ARequestCountsAsGivenThoughTheLastNodeCalledHadYetToReadIt(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		east, west := c.Client("east"), c.Client("west")
		require.NoError(t, east.SetJob(c.Ctx, filesJob()))
		m := newMachine(t, west, "db")
		m.orders()
		id := ask(t, east, "db")
		m.to = east
		require.Equal(t, id, hex.EncodeToString(m.ordersNow().Run))
		time.Sleep(100 * time.Millisecond)
		m.to = west
		require.Empty(t, m.ordersNow().Run)
		m.loseState()
		require.Empty(t, m.ordersNow().Run)
		m.to = east
		require.Equal(t, []string{"", ""}, []string{hex.EncodeToString(m.ordersNow().Run), m.request()})
	})
}

func TestARequestDoesNotWaitForAMachinesFirstJob(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("east")
		require.NoError(t, admin.SetJob(c.Ctx, edited(func(j *client.Job) { j.Sources = []string{"web"} })))
		ask(t, admin, "*")
		m := newMachine(t, admin, "db")
		m.orders()
		require.NoError(t, admin.SetJob(c.Ctx, filesJob()))
		require.Empty(t, m.request())
	})
}

func TestOneSiteTakesRequestsForARun(t *testing.T) {
	for at, siteName := range nodetest.SiteNames {
		t.Run(siteName, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				here, away := vault.Site(at), vault.Site(at).Other()
				m := newMachine(t, c.Client(siteName), "db")
				require.NoError(t, m.to.SetJob(c.Ctx, filesJob()))
				askAlone := func() string {
					request, err := m.to.RequestRun(c.Ctx, "d*")
					require.ErrorIs(t, err, client.OneSite)
					return request.ID
				}
				c.StopSite(away)
				for range records.MaxVersions + 2 {
					require.Equal(t, askAlone(), m.request())
				}

				c.Halt(c.At(here))
				c.BootAndSettle(c.At(here))
				last := askAlone()
				orders := m.orders()
				require.Equal(t, []any{last, true}, []any{hex.EncodeToString(orders.Run), orders.KeepJobs})
				_, err := m.to.CheckIn(c.Ctx, &api.Machine{Source: "db", Release: "0.7.0"})
				require.ErrorIs(t, err, client.Unavailable, "such an agent would drop its jobs")

				c.StartSite(away)
				time.Sleep(nodetest.SettleTime)
				other := newMachine(t, c.Client(nodetest.SiteNames[away]), "db-2")
				require.Equal(t, last, other.request())
				require.Equal(t, ask(t, m.to, "d*"), other.request())
			})
		})
	}
}
