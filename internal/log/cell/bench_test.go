package cell

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

// BenchmarkPropose sends 300-byte commands through all of eight nodes, on real files.
func BenchmarkPropose(b *testing.B) {
	store := func(w rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
		if w.Get(command[:8]) == nil {
			w.Set(command[:8], command)
		}
		return nil, nil
	}
	for name, clients := range map[string]int{"alone": 1, "crowd": 400} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 8, func(config *Config) {
				config.FS, config.Dir, config.flushBytes, config.tailBytes = vfs.Default, b.TempDir(), 0, 0
				config.Machines[rsm.Catalog] = store
			})
			c.start(c.hosts...)
			defer c.crash(c.hosts...)
			c.settle()
			c.calls.Store(0)
			b.ResetTimer()
			took := make([]time.Duration, b.N)
			var running sync.WaitGroup
			for client := range clients {
				running.Go(func() {
					for n := client; n < b.N; n += clients {
						command, began := make([]byte, 300), time.Now()
						binary.BigEndian.PutUint64(command, uint64(n))
						if _, err := c.hosts[(client+1)%8].cell().Propose(context.Background(), rsm.Catalog, command); err != nil {
							b.Error(err)
						}
						took[n] = time.Since(began)
					}
				})
			}
			running.Wait()
			b.StopTimer()
			slices.Sort(took)
			b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(c.calls.Load())/float64(b.N), "calls/op")
		})
	}
}
