package lastgood_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestN60_AnotherJobInBetweenHasNoFileReadAgain(t *testing.T) {
	for name, options := range map[string]client.BackupOptions{
		"in a group":          {Source: "ward"},
		"in an upload":        {Source: "ward", BytesPerSecond: 1 << 30},
		"parked in a group":   {Source: "ward", Park: true},
		"parked in an upload": {Source: "ward", Park: true, BytesPerSecond: 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				if options.Park {
					c.Cut()
				}
				read := func(input client.Input) uint64 {
					time.Sleep(time.Second) // for every replica to know of the last one
					result, err := c.Client("east").Backup(c.Ctx, input, options)
					if options.Park {
						require.ErrorIs(t, err, client.OneSite)
					} else {
						require.NoError(t, err)
					}
					return result.ReadBytes
				}
				require.Positive(t, read(client.FromFS(ownCharts)))
				read(nodetest.Text("dump"))
				require.Zero(t, read(client.FromFS(ownCharts)))
			})
		})
	}
}

func TestR3_TheParentIsTheLastOfTheLineOrOfOneThatOverlaps(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("srv/archive", chartsFrom(0, 2))
		j.write("srv", chartsFrom(5, 2))
		j.write("etc", chartsFrom(10, 2))
		srv := []byte(j.top + "/srv")
		full := saveWithout(j.TwoSites, string(srv), client.Filter{})
		quick := saveWithout(j.TwoSites, string(srv), noArchive)
		newest := j.saveOnly("etc")
		time.Sleep(time.Second) // for every replica to know of it

		h, done := nodetest.Office{T: t, Client: j.Client(""), Cluster: j.Cluster, Ctx: j.Ctx}.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		for name, c := range map[string]struct {
			outline *api.Manifest
			parent  client.BackupID
		}{
			"its line's":        {&api.Manifest{Paths: [][]byte{srv}, Coverage: new(api.Coverage)}, full.ID},
			"a new exclude":     {&api.Manifest{Paths: [][]byte{srv}, Coverage: &api.Coverage{Exclude: [][]byte{[]byte("x")}}}, quick.ID},
			"a further path":    {&api.Manifest{Paths: [][]byte{srv, []byte("/zone")}, Coverage: new(api.Coverage)}, quick.ID},
			"other paths":       {&api.Manifest{Paths: [][]byte{[]byte("/zone")}, Coverage: new(api.Coverage)}, newest.ID},
			"a client of 0.7.0": {&api.Manifest{Paths: [][]byte{srv}}, quick.ID},
			"a client of 0.6.0": {nil, newest.ID},
		} {
			hello, err := api.Hello.Call(h.Ctx, h.Route, &api.BeginRequest{Source: "ward", Outline: c.outline})
			require.NoError(t, err)
			begun, err := api.Begin.Call(h.Ctx, h.Route, &api.BeginRequest{Source: "ward", Outline: c.outline})
			require.NoError(t, err)
			require.Equal(t, [][]byte{c.parent[:], c.parent[:]}, [][]byte{hello.Parent, begun.Parent}, name)
		}
	})
}

func TestR30_ASmallBackupIsCountedWithoutAKey(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		var fetched atomic.Int64
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "keys.fetch" {
				fetched.Add(1)
			}
			return call.Send()
		})
		files := chartsFrom(0, 400)
		// It returns how many shards of keys were asked for, and what the backup is listed with.
		change := func(to charts) (int64, client.Churn) {
			time.Sleep(time.Second)
			fetched.Store(0)
			copy(files, to)
			made := save(c, "east", client.FromFS(slices.Clone(files)))
			return fetched.Load(), *c.Describe("east", made.ID).Churn
		}
		save(c, "east", client.FromFS(files))
		forMany, _ := change(chartsFrom(1000, 25))
		forFew, churn := change(chartsFrom(2000, 24))
		const byHellos = 2 * 4 // a client without a cache makes two, and each asks for four shards
		require.Equal(t, []int64{byHellos, byHellos}, []int64{forFew, forMany})
		require.Equal(t, client.Churn{NewBytes: 24 * chartBytes, ChangedFiles: 24}, churn)
		_, churn = change(charts{3000, 399, 398})
		require.Equal(t, client.Churn{NewBytes: chartBytes, ChangedFiles: 1}, churn, "copies of its other files are not new")
	})
}
