package source

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestF147_ASecondReadingShowsThatItGetsOn(t *testing.T) {
	pulses := 0
	readings := NewReadings(WithPulse(t.Context(), func() { pulses++ }), strings.NewReader("abc"))
	for offset := range int64(3) {
		_, err := readings.ReadAt(make([]byte, 1), offset)
		require.NoError(t, err)
	}
	pulses = 0
	require.True(t, readings.Hold())
	require.Equal(t, 3, pulses)
}
