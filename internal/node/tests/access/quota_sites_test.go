//go:build unix

package access_test

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Neither home sees the other's commit before it logs its own, and a twin refuses none (R5).
func TestAQuotaHoldsAcrossBothSites(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		const quota, each = 400 << 10, 4
		admin := s.Client("")
		require.NoError(t, admin.SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: quota}))
		time.Sleep(5 * time.Second)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "twin.relay" {
				time.Sleep(200 * time.Millisecond)
			}
			return h.Send()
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
					input := nodetest.Noise(seed, c.kib<<10)
					if !c.stream {
						input = client.FromFS(oneFile{nodetest.Archive{Files: 1, FileBytes: c.kib << 10}, seed})
					}
					if _, err := s.Client(nodetest.SiteNames[i%2]).Backup(t.Context(), input, client.BackupOptions{Source: source, Reread: true}); err != nil {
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
	nodetest.Archive
	seed uint64
}

func (f oneFile) Open(string) (io.ReaderAt, error) { return f.Archive.Open(fmt.Sprint(f.seed)) }
