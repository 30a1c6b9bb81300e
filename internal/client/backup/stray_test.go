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
