package objects_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// One queue for the storing of all packs stands in for the nodes' processors.
func TestKnownBug_N31_ABucketsLargeObjectsSlowOtherSources(t *testing.T) {
	withStoreAt(t, vault.KnownLevel, func(t *testing.T, s *store) {
		var processor pace.Lock
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "packs.store" {
				processor.Lock()
				time.Sleep(time.Duration(h.Request.SizeVT()) * 400 * time.Nanosecond)
				processor.Unlock()
			}
			return h.Send()
		})
		var all sync.WaitGroup
		for i := range uint64(30) {
			put := text(fmt.Sprint("large-", i), string(nodetest.NoiseBytes(i, 1100<<10)))
			put.Object.Etag = "large"
			all.Go(func() {
				_, err := s.east.Put(t.Context(), put)
				assert.NoError(t, err)
			})
		}
		took := make([]time.Duration, 5)
		for i := range took {
			time.Sleep(200 * time.Millisecond)
			own := s.Client("east")
			all.Go(func() {
				began := time.Now()
				_, err := own.Backup(t.Context(), nodetest.Noise(uint64(1000+i), 9<<10), client.BackupOptions{Source: fmt.Sprint("small-", i)})
				assert.NoError(t, err)
				took[i] = time.Since(began)
			})
		}
		all.Wait()
		t.Log("the small backups took", took)
		knowntest.Expect(t, slices.Max(took) <= nodetest.LongestStall, "one source's crowd slows no other source")
	})
}
