package human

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

func TestABareMIsRefusedForRetention(t *testing.T) {
	for _, text := range []string{"6m", "1y6m", "2d6m", "6m30s", "6m1h", "1.5m", "6M", "1mo6m"} {
		_, err := ParseSpan(text)
		require.ErrorIs(t, err, errBareM, text)
	}
	for text, want := range map[string]Span{
		"6min": {Duration: 6 * time.Minute}, "1h30m": {Duration: 90 * time.Minute}, "1d6min30s": {Duration: day + 390*time.Second},
		"6mo": {Months: 6}, "1y6mo2d": {Years: 1, Months: 6, Duration: 2 * day},
	} {
		got, err := ParseSpan(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
		again, err := ParseSpan(got.String())
		require.NoError(t, err, text)
		require.Equal(t, want, again, text)
	}
	for _, text := range []string{"6mins", "6months", "2401mo", "1d1mo"} {
		_, err := ParseSpan(text)
		require.Error(t, err, text)
	}
}

func TestMonthsAreCalendarMonths(t *testing.T) {
	for date := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC); date.Year() < 2031; date = date.Add(5 * day) {
		for months := range uint32(26) {
			span, want := Span{Years: 1, Months: months}, date.AddDate(1, int(months), 0)
			end := func(s Span) time.Time { return date.AddDate(int(s.Years), 0, 0).Add(s.Duration) }
			require.Equal(t, want, end(span.from(date)))
			require.WithinRange(t, end(span.Longest()), want, want.Add(4*day))
			require.WithinRange(t, date.Add(span.Length()), want, want.Add(5*day))
		}
	}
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
