package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTS1_OnlyALaterSignatureWithTheSameLagPassesForARepeat(t *testing.T) {
	const lag = time.Minute
	for name, one := range map[string]struct {
		object     string
		later, lag time.Duration
		isARepeat  bool
	}{
		"a balancer sends the same request":    {"a", 0, lag, false},
		"another of the burst, a second later": {"a", time.Second, lag - time.Second, false},
		"another of the burst, much later":     {"a", 5 * time.Second, lag - 5*time.Second, false},
		"another object":                       {"b", 5 * time.Second, lag, false},
		"a slow clock's repeat":                {"a", 3 * time.Second, lag + time.Second, true},
	} {
		refused, first := newEndpoint(t.Context(), Config{}).refusals, signing{time.Unix(1000, 0), lag}
		(&sender{refusals: refused, signing: first}).NoteOvertaken("a")
		second := signing{first.date.Add(one.later), one.lag}
		require.Equal(t, one.isARepeat, (&sender{refusals: refused, signing: second}).Sent(one.object).IsZero(), name)
		require.Equal(t, second.date, (&sender{refusals: refused, signing: second}).Sent(one.object), "it vouches for no other")
	}
}
