package units

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpans(t *testing.T) {
	for text, want := range map[string]Span{
		"90s": {Duration: 90 * time.Second}, "36h": {Duration: 36 * time.Hour}, "30d": {Duration: 30 * day},
		"7y": {Years: 7}, "1y2w3d4h": {Years: 1, Duration: 17*day + 4*time.Hour}, "20ms": {Duration: 20 * time.Millisecond}, "0s": {},
	} {
		got, err := ParseSpan(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "7", "y", "-1d", "-5m", "1.5y", "1d1y", "7 y", "201y", "4294967295d", "99999999999y", "2562047h", "soon"} {
		_, err := ParseSpan(text)
		require.Error(t, err, text)
	}
	require.Error(t, new(Span).Set("0s"), "a zero span would read as none")
	back, err := ParseDuration("-10m")
	require.NoError(t, err)
	require.Equal(t, -10*time.Minute, back)
	require.Error(t, new(Duration).Set("-10m"))
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]Size{"1KiB": 1 << 10, "1024KiB": 1 << 20, "1MiB": 1 << 20, "4096": 4096, "2GB": 2e9} {
		var got Size
		require.NoError(t, got.Set(text), text)
		require.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "-1", "KiB", "1XiB", "9EiB", "NaN", "1,5GiB"} {
		require.Error(t, new(Size).Set(text), text)
	}
}

func FuzzSpan(f *testing.F) {
	for _, seed := range []string{"90s", "7y", "1y2w3d4h", "1d-1h", "200y"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		span, err := ParseSpan(text)
		if err != nil || span == (Span{}) {
			return
		}
		require.GreaterOrEqual(t, span.Duration, time.Duration(0))
		again, err := ParseSpan(span.String())
		require.NoError(t, err)
		require.Equal(t, span, again)
	})
}
