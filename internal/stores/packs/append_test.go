package packs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestTheLargestPutBecomesOnePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 2)
		stored := c.Store(0, 128, api.MaxBatchBytes/128)
		require.Len(t, refset.Of(stored.Refs...), 1)
		c.MustRead(packstest.West, stored)
	})
}
