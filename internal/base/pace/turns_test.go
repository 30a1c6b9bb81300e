package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestACredentialWaitsOnlyForItsOwnSurveys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := Turns{Each: 4}
		var leaves []func()
		for _, name := range []string{"a", "a", "a", "a", "b"} {
			leave, err := all.Enter(t.Context(), name)
			require.NoError(t, err)
			leaves = append(leaves, leave)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := all.Enter(ctx, "a")
		require.ErrorIs(t, err, vault.Unavailable)
		for _, leave := range leaves {
			leave()
		}
		require.Empty(t, all.lines)
	})
}
