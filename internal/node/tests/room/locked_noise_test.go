package room_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestY3_OneMachineCannotLockAwayTheLastOfTheSpace(t *testing.T) {
	for name, sizes := range map[string]struct{ backup, node int }{"by large backups": {2 << 20, 24 << 20}, "by small ones": {480 << 10, 10 << 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.NewClusterOf(t, nodetest.Shape{Capacity: uint64(sizes.node)})
				defer cluster.Close()
				ctx := t.Context()
				o := nodetest.Office{T: t, Client: cluster.Client(""), Cluster: cluster, Ctx: ctx}
				require.NoError(t, o.WaitHealthy(ctx, nodetest.Patience))
				var seed uint64
				backUp := func(source string, bytes int, lock client.Span) error {
					seed++
					options := client.BackupOptions{Source: source, Lock: lock}
					_, err := o.As(nodetest.MachineNamed(source)).Backup(ctx, nodetest.Noise(seed, bytes), options)
					return err
				}
				saveOnce := func(name string, lock client.Span) error {
					options := client.BackupOptions{Source: "greedy", Once: true, Lock: lock}
					_, err := o.As(nodetest.MachineNamed("greedy")).Backup(ctx, client.Stream(name, strings.NewReader("bytes")), options)
					return err
				}
				anHour := client.Span{Duration: time.Hour}
				require.NoError(t, saveOnce("short", anHour))
				sevenYears, locked := client.Span{Years: 7}, 0
				var err error
				for ; err == nil; locked += sizes.backup {
					err = backUp("greedy", sizes.backup, sevenYears)
				}
				require.ErrorIs(t, err, client.Full)
				require.ErrorContains(t, err, "over 80% full")
				require.Greater(t, locked, 3*sizes.node, "until then nothing limits it")
				status, err := o.Status(ctx)
				require.NoError(t, err)
				require.Contains(t, status.Warnings, `Source "greedy" is not being backed up: its quota, or the limit on locks in a nearly full cluster, refused its last backup. See lockvault quota show.`)

				require.NoError(t, backUp("modest", 2<<20, sevenYears))
				// A node goes by older figures for a minute, or until its own disk has grown by a 64th. Shards fall at random, so allow thrice that.
				for slipped := 0; backUp("greedy", 100<<10, sevenYears) == nil; slipped += 100 << 10 {
					require.Less(t, slipped, sizes.node/4)
				}
				time.Sleep(time.Minute)
				require.NoError(t, backUp("greedy", 100<<10, client.Span{}))
				require.ErrorIs(t, backUp("greedy", 100<<10, sevenYears), client.Full)
				require.NoError(t, saveOnce("name", client.Span{}))
				require.ErrorIs(t, saveOnce("name", sevenYears), client.Full, "a repeat adds no lock either")
				require.ErrorIs(t, saveOnce("short", sevenYears), client.Full, "nor does it lengthen one")
				require.NoError(t, saveOnce("short", anHour))
				require.NoError(t, o.SetQuota(ctx, client.Quota{Sources: "greedy", Bytes: 1 << 30}))
				require.NoError(t, backUp("greedy", 100<<10, sevenYears))
			})
		})
	}
}
