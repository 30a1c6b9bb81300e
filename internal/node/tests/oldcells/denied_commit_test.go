//go:build unix

package oldcells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_AHomeThatServesAloneDeniesNoCommit(t *testing.T) {
	for name, input := range map[string]func() client.Input{
		"stream": func() client.Input { return nodetest.Noise(1, 9<<10) },
		"small":  func() client.Input { return client.FromFS(&nodetest.Ward{Files: []string{"rota"}}) },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west := s.Site(0), s.Site(1)
				rollBack, never := s.Snapshot(east), make(chan struct{})
				decided := func() bool { return s.HasLogged(west[0]) }
				s.Steer(func(h *nodetest.HeldCall) error {
					err := h.Send()
					if time.Sleep(time.Millisecond); h.Method == "twin.relay" && decided() {
						return h.Until(never) // the decision is lost on its way back
					}
					return err
				})
				answer := make(chan error, 1)
				go func() {
					_, err := s.Client("east").Backup(t.Context(), input(), client.BackupOptions{Source: "laptop", Lock: client.Span{Duration: time.Hour}})
					answer <- err
				}()
				s.Await("the twin has decided", decided)
				rollBack()
				s.Steer(nil)
				s.LoseStateFolders(east)
				s.Boot(east)
				nodetest.Split(east, west)
				err := <-answer
				nodetest.Join(east, west)
				s.Healthy()
				require.Len(t, s.ListedAt(0), 1)
				require.ErrorIs(t, err, client.Unknown)
			})
		})
	}
}

// The home logs a commit, and comes back on disks from before it. It ends the upload, but the twin does not hear of that.
func TestR5_ACommitIsDeniedOnlyOnceTheTwinHasLoggedItsAbort(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, never := s.Site(0), make(chan struct{})
		rollBack := s.Snapshot(east)
		s.Steer(func(h *nodetest.HeldCall) error {
			if sent, ok := h.Request.(*catalog.Command); ok && sent.GetBatch().GetCommands()[0].GetDecide() != nil {
				return h.Until(never)
			}
			return h.Send()
		})
		answer := make(chan error, 1)
		go func() {
			_, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
			answer <- err
		}()
		s.Await("the commit is logged", func() bool { return s.HasLogged(east[0]) })
		real := s.CopyDisks(east)
		rollBack()
		s.Boot(east)
		err := <-answer

		s.PutBack(east, real)
		s.Steer(nil)
		s.BootAndSettle(east)
		require.Len(t, s.ListedAt(1), 1)
		require.ErrorIs(t, err, client.Unknown)
	})
}
