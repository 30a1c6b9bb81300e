package site_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// spreadSix puts six pieces on eight nodes, and returns how long that took and how many calls it made.
func spreadSix(t *testing.T, health *site.Health, takes func(node uint32) time.Duration) (time.Duration, int) {
	var nodes []*site.Node
	for id := range uint32(8) {
		nodes = append(nodes, &site.Node{Id: id + 1})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var calls atomic.Int64
	began := time.Now()
	_, _, err := site.Spread{Nodes: nodes, Pieces: 6, Fellows: 4, Put: func(ctx context.Context, _ int, to *site.Node) error {
		calls.Add(1)
		pace.Sleep(ctx, takes(to.Id))
		return ctx.Err()
	}}.Run(ctx, health)
	require.NoError(t, err)
	return time.Since(began), int(calls.Load())
}

func firstTakes(late time.Duration) func(uint32) time.Duration {
	return func(node uint32) time.Duration {
		if node == 1 {
			return late
		}
		return 0
	}
}

func TestNoSpareIsAskedWhenAllNodesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var health site.Health
		for range 100 {
			_, calls := spreadSix(t, &health, func(node uint32) time.Duration { return time.Second + time.Duration(node)*200*time.Millisecond })
			require.Equal(t, 6, calls)
		}
	})
}

func TestEarlyHedgesAreRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var health site.Health
		for range 1000 {
			spreadSix(t, &health, firstTakes(0))
		}
		took, _ := spreadSix(t, &health, firstTakes(time.Minute))
		require.Equal(t, site.LeastHedge, took)
		hedges := 0
		for range 1000 {
			_, calls := spreadSix(t, &health, firstTakes(100*time.Millisecond))
			hedges += calls - 6
		}
		require.InDelta(t, 55, hedges, 5)
	})
}

func TestANodeThatHangsIsReplacedWithoutARation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took, calls := spreadSix(t, new(site.Health), firstTakes(time.Minute))
		require.Equal(t, site.StuckHedge, took)
		require.Equal(t, 7, calls)
	})
}

func TestKE9_ASpareIsTakenFromARackThatHasRoom(t *testing.T) {
	var nodes []*site.Node
	for i, rack := range "abcdababcd" {
		nodes = append(nodes, &site.Node{Id: uint32(i + 1), Rack: string(rack)})
	}
	holders, _, err := site.Spread{Nodes: nodes, Pieces: 6, Fellows: 6, Put: func(_ context.Context, _ int, to *site.Node) error {
		if to.Id == 4 {
			return errors.New("its disk is full")
		}
		return nil
	}}.Run(t.Context(), new(site.Health))
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2, 3, 9, 5, 6}, holders)
}
