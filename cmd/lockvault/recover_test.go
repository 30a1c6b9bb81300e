package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestF340_ARecoveryAdvisesARepeatOnlyWhereOneCanHelp(t *testing.T) {
	const repeat, earlier = "run the same command again", "restore an earlier one"
	back := client.RecoveredSource{State: client.Recovered}
	lost := client.RecoveredSource{State: client.NotRecovered, Err: client.Damaged}
	advice := func(sources ...client.RecoveredSource) string { return adviceAfter(&client.Recovery{Sources: sources}) }

	require.NotContains(t, advice(back, lost), repeat)
	require.Contains(t, advice(back, lost), earlier)
	for _, other := range []client.RecoveredSource{{State: client.Waiting}, {State: client.NotRecovered, Err: client.Unavailable}} {
		require.Contains(t, advice(back, other), repeat)
		require.NotContains(t, advice(back, other), earlier)
		require.Contains(t, advice(lost, other), repeat)
		require.Contains(t, advice(lost, other), earlier)
	}
}

func TestF356_ARefusedStepIsToBeMendedBeforeARepeat(t *testing.T) {
	for kind, toMend := range map[error]bool{client.Invalid: true, client.Unavailable: false} {
		advice := adviceAfter(&client.Recovery{Sources: []client.RecoveredSource{{State: client.NotRecovered, Err: kind}}})
		require.Equal(t, toMend, strings.HasPrefix(advice, "mend the plan"), advice)
	}
}
