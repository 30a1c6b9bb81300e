//go:build unix

package node_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/health"
)

func (c *cluster) segmentBytes(m *machine) (bytes int64) {
	names, err := m.disk.List(shardDir)
	require.NoError(c.t, err)
	for _, name := range names {
		if info, err := m.disk.Stat(shardDir + "/" + name); err == nil && strings.HasSuffix(name, ".seg") {
			bytes += info.Size()
		}
	}
	return bytes
}

func TestR21_WhatOnlyDeadHostsHadIsLostOnTheOperatorsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOf(t, shape{spareNodes: 3})
		defer c.close()
		time.Sleep(settleTime)
		ctx, admin, hit := t.Context(), c.client(""), c.saveVictim("first").ID
		verdict := func() health.Verdict {
			status, err := admin.Status(ctx)
			require.NoError(t, err)
			return status.Verdict
		}
		var gone []*machine
		change := new(client.Reshaping)
		for at := range vault.Sites {
			holders := slices.DeleteFunc(slices.Clone(c.site(at)), func(m *machine) bool { return c.segmentBytes(m) < victimBytes/8 })
			for _, m := range holders[:3] {
				gone, change.Drain = append(gone, m), append(change.Drain, uint32(m.config.ID))
			}
		}
		c.cutPower(gone, 0, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(time.Minute)
		giveUp := &client.Reshaping{Drain: change.Drain, AcceptLoss: true}
		_, err := admin.Reshape(ctx, giveUp.CloneVT())
		require.ErrorContains(t, err, "is not leaving")
		_, err = admin.Reshape(ctx, change)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotEqual(t, health.DataLost, verdict(), "the hosts may yet come back")

		_, err = admin.Reshape(ctx, giveUp)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, health.DataLost, verdict())
		require.Equal(t, [vault.Sites]int{1, 1}, c.damaged(false))
		_, err = admin.Erase(ctx, hit)
		require.NoError(t, err)
		require.NoError(t, admin.WaitHealthy(ctx, patience))
	})
}
