package backup

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// throttled waits before each Read.
type throttled struct {
	mu   sync.Mutex
	data *strings.Reader
	wait time.Duration
}

func (s *throttled) Read(into []byte) (int, error) {
	time.Sleep(s.wait)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.data.Read(into[:min(len(into), 100)])
}

func (s *throttled) rewind() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = s.data.Seek(0, io.SeekStart)
}

func TestR17_AStreamThatIsRewoundAfterAFailureIsSavedWhole(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, 20 * time.Second} {
		for _, next := range []struct{ source, name string }{{"test", "dump"}, {"test", "other"}, {"another", "dump"}} {
			synctest.Test(t, func(t *testing.T) {
				g, data := newGateway(t, 1024), randomText(1, 500)
				s := &throttled{data: strings.NewReader(data), wait: wait}
				ctx, cancel := context.WithTimeout(t.Context(), wait*5/2)
				defer cancel()
				_, err := g.stream(ctx, s)
				require.ErrorIs(t, err, context.DeadlineExceeded)

				s.rewind()
				job := g.job()
				job.Source, job.StreamName = next.source, next.name
				job.Stream = func() (io.Reader, error) { return io.MultiReader(s), nil }
				_, err = Run(t.Context(), job)
				require.NoError(t, err)
				g.requireFiles(map[string]string{next.name: data})
			})
		}
	}
}

func TestR17_ACancelledBackupTakesNoMoreFromASilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, data := newGateway(t, 1024), randomText(1, 500)
		near, far := net.Pipe()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := g.stream(ctx, near)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		go func() {
			_, _ = io.WriteString(far, data) // a failure shows in the backup
			_ = far.Close()
		}()
		synctest.Wait()
		_, err = g.stream(t.Context(), near)
		require.NoError(t, err)
		g.requireFiles(map[string]string{"dump": data})
	})
}
