package index_test

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
)

func TestARacerThatHearsBothHubsAgreesWithOneThatDidWithoutTheLateOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.rush(240) // which earns the nodes their hedges
		defer settle()
		var hasty *node // the first site's hub, which is sure to hear the result of its own offer
		c.watch(func(_, to *node, _ string, request wire.Message) {
			if index.IsOffer(request) && to.Self().Site == 0 {
				hasty = to
			}
		})
		c.store(1)
		ids, patient := randomIDs(2), c.nodes[3]
		lower := c.register(c.pack(0, ids))
		settle()
		c.watch(func(from, to *node, _ string, _ wire.Message) {
			if to.Self().Site == 1 {
				time.Sleep(map[*node]time.Duration{hasty: time.Second, patient: 140 * time.Millisecond}[from])
			}
		})
		var hastyWon []vault.Ref
		var racing sync.WaitGroup
		racing.Go(func() { hastyWon = hasty.index.Publish(t.Context(), ids, c.register(c.pack(0, ids))) })
		time.Sleep(100 * time.Millisecond)
		won := patient.index.Publish(t.Context(), ids, lower)
		racing.Wait()
		require.Equal(t, hastyWon, won)
	})
}

func TestALookupNeverNamesAnOfferOfWhichTheOtherSiteCannotBeAsked(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		defer settle()
		ids, link := randomIDs(50), make(chan struct{})
		defer close(link)
		c.watch(func(_, to *node, _ string, request wire.Message) {
			if index.IsOffer(request) && to.Self().Site == 1 {
				<-link
			}
		})
		go c.nodes[0].index.Publish(t.Context(), ids, c.pack(0, ids))
		synctest.Wait()
		for _, n := range c.nodes {
			n.Down.Store(n.Self().Site == 1)
		}
		require.Equal(t, make([]vault.Ref, len(ids)), c.nodes[1].index.Lookup(t.Context(), ids))
	})
}

func TestAWriterLearnsThatItWasDisplacedThoughItsRecordCameLast(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, slow, resumed := randomIDs(1), c.nodes[0], make(chan struct{})
		c.watch(func(from, _ *node, _ string, request wire.Message) {
			if from == slow && index.IsRecord(request) {
				<-resumed
			}
		})
		first := slow.index.Publish(t.Context(), ids, c.register(c.pack(0, ids)))
		own := maps.All(map[vault.ChunkID]vault.Ref{ids[0]: first[0]})
		require.Empty(t, slow.index.Displaced(t.Context(), own))
		time.Sleep(time.Second)
		second := c.nodes[3].index.Replace(t.Context(), ids, first, c.register(c.pack(0, ids)))
		time.Sleep(time.Second)
		close(resumed)
		time.Sleep(time.Second)
		require.Equal(t, map[vault.Ref]vault.Ref{first[0]: second[0]}, slow.index.Displaced(t.Context(), own))
		settle()
		c.requireFound(ids, second)
	})
}
