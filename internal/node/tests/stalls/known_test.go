//go:build unix

package stalls_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// processor is one that work must queue for.
type processor struct{ taken pace.Lock }

func (p *processor) work(took time.Duration) {
	p.taken.Lock()
	defer p.taken.Unlock()
	time.Sleep(took)
}

// slowestSmallBackup makes twenty, a fifth of a second apart.
func slowestSmallBackup(s *nodetest.Steered) time.Duration {
	var all sync.WaitGroup
	took := make([]time.Duration, 20)
	for i := range took {
		own := s.Client("east")
		all.Go(func() {
			began := time.Now()
			_, err := own.Backup(s.T.Context(), nodetest.Noise(uint64(1000+i), 9<<10), client.BackupOptions{Source: fmt.Sprint("small-", i)})
			assert.NoError(s.T, err)
			took[i] = time.Since(began)
		})
		time.Sleep(200 * time.Millisecond)
	}
	all.Wait()
	return slices.Max(took)
}

// The first node to take a backup gets so little processor time that each call of its own takes 30 ms to make. Probes excuse such waits.
func TestV10_BackupsLeaveAStarvedEntryNodeThatPassesItsProbes(t *testing.T) {
	t.Parallel()
	var slowest time.Duration
	nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
		var starved atomic.Pointer[nodetest.Machine]
		var host processor
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "packs.store" {
				starved.CompareAndSwap(nil, h.From)
			}
			if h.From == starved.Load() && !strings.HasPrefix(h.Method, "cell.") {
				host.work(30 * time.Millisecond)
			}
			return h.Send()
		})
		slowest = slowestSmallBackup(s)
		s.Steer(nil)
	})
	t.Log("the slowest backup took", slowest)
	assert.LessOrEqual(t, slowest, nodetest.LongestStall)
}

// These backups begin while the nodes are idle, and then all send at once.
func TestN31_ACrowdThatSendsLateSlowsNoOtherSource(t *testing.T) {
	t.Parallel()
	var slowest time.Duration
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		var shared processor
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "packs.store" {
				shared.work(time.Duration(h.Request.SizeVT()) * 100 * time.Nanosecond)
			}
			return h.Send()
		})
		var crowd sync.WaitGroup
		for i := range uint64(30) {
			own, data := s.Client("east"), bytes.NewReader(nodetest.NoiseBytes(i, 1100<<10))
			crowd.Go(func() {
				_, err := own.Backup(t.Context(), client.Stream("dump", lateReader{data, time.Now().Add(5 * time.Second)}), client.BackupOptions{Source: "greedy"})
				assert.NoError(t, err)
			})
		}
		time.Sleep(5 * time.Second)
		slowest = slowestSmallBackup(s)
		crowd.Wait()
	})
	assert.LessOrEqual(t, slowest, nodetest.LongestStall)
}

// lateReader gives nothing before a time.
type lateReader struct {
	io.Reader
	from time.Time
}

func (r lateReader) Read(p []byte) (int, error) {
	time.Sleep(time.Until(r.from))
	return r.Reader.Read(p)
}
