package archives

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The writer's hold is under way while the archive is retired, and the writer dies before it can take the hold back.
func TestKnownBug_F404_AHoldOutlastsARetirementBesideAWritingThatDies(t *testing.T) {
	var left int
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		id := o.Save(nodetest.Rota(), from("ward"))
		ctx, die := context.WithCancel(o.Ctx)
		defer die()
		var first sync.Once
		c.Steer(func(h *nodetest.HeldCall) error {
			isFirst := false
			if h.Method == "twin.change" {
				first.Do(func() { isFirst = true })
			}
			if !isFirst {
				return h.Send()
			}
			assert.NoError(o, o.retire("jan"))
			assert.NoError(o, h.Send())
			die()
			time.Sleep(time.Second) // the node hears of it
			return vault.Errorf(vault.Unknown, "lost")
		})
		require.Error(o, errOf(o.WriteArchive(ctx, "jan", o.TempDir(), o.options(false))))
		time.Sleep(nodetest.SettleTime)
		left = len(o.listing(id).Holds)
		require.NoError(o, o.retire("jan"))
		require.Empty(o, o.listing(id).Holds)
	})
	knowntest.Expect(t, left == 0, "a retired archive holds no backup")
}
