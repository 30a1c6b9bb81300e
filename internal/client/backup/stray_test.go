package backup

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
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
	for wait, tries := range map[time.Duration]int{time.Second: 1, 4 * strayPatience: 2} {
		for _, wrapped := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				g, data := newGateway(t, 1024), randomText(1, 500)
				s := &throttled{data: strings.NewReader(data), wait: wait}
				ctx, cancel := context.WithTimeout(t.Context(), wait*5/2)
				defer cancel()
				_, err := g.stream(ctx, s)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				for try := 1; err != nil; try++ {
					require.LessOrEqual(t, try, tries+1, "%v", err)
					var reader io.Reader = s
					if s.rewind(); wrapped {
						reader = io.MultiReader(s)
					}
					if _, err = g.stream(t.Context(), reader); err != nil {
						require.ErrorContains(t, err, "may have taken some of its bytes")
						require.Greater(t, wait, strayPatience)
						time.Sleep(wait)
					}
				}
				g.requireFiles(map[string]string{"dump": data})
			})
		}
	}
}

// strayed returns a rewound stream, with a Read under way that a failed backup has given up on.
func strayed(t *testing.T, g *gateway, data string) *throttled {
	t.Cleanup(func() { strays.reads = nil })
	s := &throttled{data: strings.NewReader(data), wait: 4 * strayPatience}
	ctx, cancel := context.WithTimeout(t.Context(), s.wait*5/2)
	defer cancel()
	_, err := g.stream(ctx, s)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	s.rewind()
	return s
}

// streamAs backs a reader up behind a new wrapper.
func (g *gateway) streamAs(source, name string, r io.Reader) error {
	job := g.job()
	job.Source, job.StreamName, job.Stream = source, name, func() (io.Reader, error) { return io.MultiReader(r), nil }
	_, err := Run(g.t.Context(), job)
	return err
}

func TestR17_AStreamThatIsRewoundIsSavedWholeUnderAnotherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, data := newGateway(t, 1024), randomText(1, 500)
		s := strayed(t, g, data)
		require.ErrorContains(t, g.streamAs("test", "dump-2", s), "may have taken some of its bytes")
		s.rewind()
		require.NoError(t, g.streamAs("test", "dump-3", s))
		g.requireFiles(map[string]string{"dump-3": data})
	})
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t, 1024)
		s := strayed(t, g, randomText(1, 500))
		time.Sleep(s.wait)
		require.NoError(t, g.streamAs("another", "dump", strings.NewReader("1")))
		require.Error(t, g.streamAs("test", "other data", strings.NewReader("1")))
		require.ErrorContains(t, g.streamAs("test", "dump", s), "may have taken some of its bytes")
	})
}

func TestKnownBug_C58_ARewoundStreamIsTriedAgainForAnotherSource(t *testing.T) {
	var kept bool
	synctest.Test(t, func(t *testing.T) {
		g, data := newGateway(t, 1024), randomText(1, 500)
		kept = g.streamAs("another", "dump", strayed(t, g, data)) != nil || g.files()["dump"] == data
	})
	knowntest.Expect(t, kept, "a stream that is rewound after a failure is saved whole, or the backup fails")
}
