//go:build unix

package node_test

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

// Neither home sees the other's commit before it logs its own, and a twin refuses none (R5).
func TestAQuotaHoldsAcrossBothSites(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		const quota, each = 400 << 10, 4
		admin := s.client("")
		require.NoError(t, admin.SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: quota}))
		time.Sleep(5 * time.Second)
		s.steer(func(h *heldCall) error {
			if h.method == "twin.relay" {
				time.Sleep(200 * time.Millisecond)
			}
			return h.send()
		})
		for n, c := range []struct {
			kib, fit int
			stream   bool
		}{{300, 1, true}, {120, 3, true}, {120, 3, false}, {40, 2 * each, true}, {40, 2 * each, false}} {
			source := fmt.Sprint("db", n)
			var all sync.WaitGroup
			for i := range 2 * each {
				all.Go(func() {
					seed := uint64(n*100 + i)
					input := noise(seed, c.kib<<10)
					if !c.stream {
						input = client.FromFS(oneFile{archive{1, c.kib << 10}, seed})
					}
					if _, err := s.client(siteNames[i%2]).Backup(t.Context(), input, client.BackupOptions{Source: source, Reread: true}); err != nil {
						assert.ErrorContains(t, err, "quota", "%+v", c)
					}
				})
			}
			all.Wait()
			usage, err := admin.Usage(t.Context(), source)
			require.NoError(t, err)
			require.LessOrEqual(t, usage.Bytes, uint64(quota), "%+v", c)
			require.EqualValues(t, c.fit, usage.Backups, "%+v", c)
		}
	})
}

// oneFile has contents of its own.
type oneFile struct {
	archive
	seed uint64
}

func (f oneFile) Open(string) (io.ReaderAt, error) { return f.archive.Open(fmt.Sprint(f.seed)) }
