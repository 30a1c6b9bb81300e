package gateway

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestOneCredentialsPutsNeitherShutOutNorHoldUpAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const putTime = time.Second
		queue := newBulkQueue()
		put := func(credential string) error {
			err := queue.enter(t.Context(), credential, api.MaxBatchBytes)
			if err == nil {
				time.Sleep(putTime)
				queue.leave(credential, api.MaxBatchBytes)
			}
			return err
		}
		var crowd sync.WaitGroup
		defer crowd.Wait()
		results := make([]error, 2*bulkHeld/api.MaxBatchBytes)
		for i := range results {
			crowd.Go(func() { results[i] = put("greedy") })
		}
		synctest.Wait()
		began := time.Now()
		require.NoError(t, put("modest"))
		require.LessOrEqual(t, time.Since(began), 3*putTime, "it waits for those that run, and for one more")

		crowd.Wait()
		require.True(t, slices.ContainsFunc(results, func(err error) bool { return err != nil }), "the crowd is bounded")
		require.Zero(t, queue.held)
		require.Empty(t, queue.heldBy)
	})
}
