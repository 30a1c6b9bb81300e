package twin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestR14_ASecretThatAParkedBackupsCommitHasClosedNeverOpensAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		home, request := r.at(east), laptop()
		request.Park = true
		u, err := home.GoAlone(r.Context(), r.begin(east, request).ID())
		require.NoError(r, err)
		commit := commitOf(manyRefs(1))
		commit.Parking = new(catalog.Parking)
		require.NoError(r, home.Park(r.Context(), u, commit))
		propose := func(command []byte) error {
			_, err := home.config.Log.Propose(r.Context(), rsm.Catalog, command)
			return err
		}

		parked := view(home, func(state rsm.Reader) *catalog.Backup { return catalog.GetParked(state, u.ID()) })
		open := catalog.ToOpenSecret(parked, 77).Encode()
		require.NoError(r, propose(open))
		require.NoError(r, propose(catalog.ToUnpark(u.ID(), &catalog.Unpark{TwinsWrap: commit.Wraps[west]}).Encode()))
		require.False(r, view(home, func(state rsm.Reader) bool { return catalog.SecretOpen(state, east, u.ID(), 77) }))

		require.ErrorIs(r, propose(open), vault.Busy, "a log may apply any command again")
		require.ErrorIs(r, propose(catalog.ToSwitchSecret(u.ID(), &catalog.Wrap{Secret: 77}).Encode()), vault.Busy)
	})
}
