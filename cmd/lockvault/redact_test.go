package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestARunThatMayHaveRedactedNeverSaysThatNothingChanged(t *testing.T) {
	inDoubt := new(caseRedaction)
	inDoubt.tries.Note(vault.Unknown)
	for _, kind := range []vault.Kind{vault.Failed, vault.Unavailable, vault.Full, vault.Denied} {
		failure := vault.Errorf(kind, "the cause")
		require.Equal(t, failure, new(caseRedaction).after(failure))
		for _, run := range []*caseRedaction{{done: 1}, inDoubt} {
			require.Equal(t, vault.Unknown, vault.KindOf(run.after(failure)))
			require.NotErrorIs(t, run.after(failure), kind)
			require.ErrorContains(t, run.after(failure), "the cause")
		}
	}
}
