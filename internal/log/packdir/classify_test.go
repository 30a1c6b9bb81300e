package packdir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestASoundPackMissesOnlySlotsPastItsEnd(t *testing.T) {
	for _, size := range []uint16{1, 63, 64, 65, 128} {
		for slot := range uint16(200) {
			missed, condemned := (&Pack{Slots: uint32(size)}).Classify(refset.Slots(nil).With(0).With(slot))
			require.Equal(t, slot >= size, missed.Has(slot), "slot %d of %d", slot, size)
			require.False(t, missed.Has(0))
			require.True(t, condemned.Empty())
		}
	}
}
