package browsing_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF134_AReplyWaitsOutAnOutageButNoErasure(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "vm")
		backup := s.Client("east").OpenFS(t.Context(), id, client.ReadOptions{})
		defer backup.Close()
		sent := make(chan error, 1)
		send := func() {
			_, err := backup.PatientOutput(io.Discard).Write([]byte("a sector"))
			sent <- err
		}
		s.Halt(s.Site(0))
		go send()
		time.Sleep(time.Minute)
		if len(sent) > 0 {
			t.Fatal("the write ended in the outage:", <-sent)
		}
		s.Boot(s.Site(0))
		s.Healthy()
		require.NoError(t, <-sent)

		_, err := s.Client("").Erase(t.Context(), id)
		require.NoError(t, err)
		send()
		require.ErrorIs(t, <-sent, client.NotFound)
	})
}
