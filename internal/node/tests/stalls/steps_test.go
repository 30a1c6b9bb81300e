//go:build unix

package stalls_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// realWork is what a real machine needs for the steps that follow the wait.
const realWork = 400 * time.Millisecond

// A load in simulated time takes no time, so a fault at a random moment falls between its backups.
func TestANodePausedAtAnyStepOfABackupStallsItTwoSecondsAtMost(t *testing.T) {
	victims := map[string]end{"leader": {0, theLeader}, "entry node": {0, 0}, "twin's leader": {1, theLeader}, "twin's entry node": {1, 0}}
	for role, victim := range victims {
		for _, step := range []string{"keys.fetch", "shard.put", "twin.relay", "rebuild.raise"} {
			for kind, input := range map[string]client.Input{"stream": nodetest.Noise(1, 40<<10), "small": nodetest.Rota()} {
				t.Run(fmt.Sprint(role, "/", step, "/", kind), func(t *testing.T) {
					t.Parallel()
					nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) { pauseAt(s, victim, step, input) })
				})
			}
		}
	}
}

func pauseAt(s *nodetest.Steered, victim end, step string, input client.Input) {
	ctx, laptop := s.T.Context(), s.Client("east")
	s.Save("east", "laptop")
	time.Sleep(20 * time.Second)
	status, err := s.Client("").Status(ctx)
	require.NoError(s.T, err)
	var once sync.Once
	resume := make(chan func(), 1)
	s.Steer(func(call *nodetest.HeldCall) error {
		if call.Method == step && call.FromSite(0) {
			once.Do(func() {
				entry := slices.Index(s.Site(0), call.From)
				paused := s.Site(victim.site)[entry]
				if victim.follower == theLeader {
					paused = victim.of(s.Cluster, []string{status.Sites[0].Leaders[0], status.Sites[1].Leaders[0]})
				}
				time.AfterFunc(time.Millisecond, func() { resume <- paused.Process.Mute() })
			})
			time.Sleep(2 * time.Millisecond) // the steps beside this one get through
		}
		return call.Send()
	})
	began := time.Now()
	_, err = laptop.Backup(ctx, input, client.BackupOptions{Source: "laptop"})
	took := time.Since(began)
	require.Len(s.T, resume, 1, "the backup never took that step")
	(<-resume)()
	require.NoError(s.T, err)
	s.T.Log("the backup took", took)
	require.LessOrEqual(s.T, took, nodetest.LongestStall-realWork)
}
