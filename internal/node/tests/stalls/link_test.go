//go:build unix

package stalls_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// linkOutage outlasts the time after which a node that is down has its shards rebuilt elsewhere.
const linkOutage = 12 * time.Second

// end is one end of a link: a site's leader, or the nth of its other nodes.
type end struct{ site, follower int }

const theLeader = -1

func (e end) of(c *nodetest.Cluster, leaders []string) *nodetest.Machine {
	nodes := slices.Clone(c.Site(e.site))
	at := slices.IndexFunc(nodes, func(m *nodetest.Machine) bool { return name(m) == leaders[e.site] })
	if e.follower == theLeader {
		return nodes[at]
	}
	return slices.Delete(nodes, at, at+1)[e.follower]
}

func TestABrokenLinkStallsBackupsTwoSecondsAtMost(t *testing.T) {
	for _, link := range []struct {
		name       string
		one, other end
	}{
		{"a leader and a follower", end{0, theLeader}, end{0, 0}},
		{"two followers", end{0, 0}, end{0, 1}},
		{"the two leaders", end{0, theLeader}, end{1, theLeader}},
		{"a follower and its counterpart", end{0, 0}, end{1, 0}},
		{"a follower and the twin's leader", end{0, 0}, end{1, theLeader}},
	} {
		for _, ways := range []string{"both ways", "there", "back"} {
			for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
				t.Run(fmt.Sprint(link.name, "/", ways, "/", seed), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { breakUnderLoad(t, seed, link.one, link.other, ways) })
				})
			}
		}
	}
}

func breakUnderLoad(t *testing.T, seed uint64, oneEnd, otherEnd end, ways string) {
	c, _, leaders := nodetest.HealthyCluster(t)
	defer c.Close()
	one, other := oneEnd.of(c, leaders), otherEnd.of(c, leaders)
	load := startLoad(c, seed)
	time.Sleep(time.Second + time.Duration(seed*170%1000)*time.Millisecond)
	if ways != "back" {
		nodetest.Block(one, other)
	}
	if ways != "there" {
		nodetest.Block(other, one)
	}
	time.Sleep(linkOutage)
	slowest := load.finish()
	t.Log("the slowest backup took", slowest)
	assert.LessOrEqual(t, slowest, nodetest.LongestStall)
}

func TestANodeThatIsCutFromTheOtherSiteStallsBackupsTwoSecondsAtMost(t *testing.T) {
	for role, cut := range map[string]end{"leader": {1, theLeader}, "entry node": {0, 0}} {
		for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
			t.Run(fmt.Sprint(role, "/", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c, _, leaders := nodetest.HealthyCluster(t)
					defer c.Close()
					load := startLoad(c, seed)
					time.Sleep(time.Second + time.Duration(seed*170%1000)*time.Millisecond)
					nodetest.Split([]*nodetest.Machine{cut.of(c, leaders)}, c.Site(1-cut.site))
					time.Sleep(linkOutage)
					slowest := load.finish()
					t.Log("the slowest backup took", slowest)
					assert.LessOrEqual(t, slowest, nodetest.LongestStall)
				})
			})
		}
	}
}

// The follower is the only node that the client can reach.
func TestAFollowerThatIsCutFromItsLeaderServesEveryKindOfCall(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		time.Sleep(nodetest.SettleTime) // in a cluster's first seconds an erasure waits, whatever the links
		leader := eastsLeader(s)
		others := slices.DeleteFunc(slices.Clone(s.Site(0)), func(m *nodetest.Machine) bool { return m == leader })
		follower := others[0]
		network := &nodetest.NarrowNetwork{Network: &s.Network}
		network.Only.Store(&follower.Config.Self().Address)
		own := s.ClientOn("east", network)
		promptly := func(what string, do func() error) {
			began := time.Now()
			require.NoError(t, do(), what)
			require.LessOrEqual(t, time.Since(began), nodetest.LongestStall, what)
		}
		nodetest.Split([]*nodetest.Machine{leader}, others[:1])
		for round, third := range others[1:] {
			var id client.BackupID
			promptly("backup", func() error {
				saved, err := own.Backup(t.Context(), nodetest.Noise(uint64(round), 40<<10), client.BackupOptions{Source: "db"})
				if err == nil {
					id = saved.ID
				}
				return err
			})
			promptly("restore", func() error { return own.WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil) })
			promptly("erasure", func() error {
				_, err := own.Erase(t.Context(), id)
				return err
			})
			resume := third.Process.Mute() // in some round it is the one that the detour goes by
			promptly("backup beside a paused node", func() error {
				_, err := own.Backup(t.Context(), nodetest.Text("chart"), client.BackupOptions{Source: "db"})
				return err
			})
			resume()
			time.Sleep(nodetest.SettleTime)
		}

		warnings := func() string {
			status, err := s.Client("west").Status(t.Context())
			require.NoError(t, err)
			require.True(t, status.Healthy, "%v", status.Problems)
			return strings.Join(status.Warnings, "\n")
		}
		require.Contains(t, warnings(), name(follower)+": Its link to "+name(leader)+" is broken")
		nodetest.Join([]*nodetest.Machine{leader}, others[:1])
		time.Sleep(nodetest.SettleTime)
		require.NotContains(t, warnings(), "is broken")
	})
}
