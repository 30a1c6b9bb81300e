package enrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestR29_TheOfficersOfEarlierReleasesCount(t *testing.T) {
	const officer = uint32(vault.RoleCompliance)
	state, people := new(rsm.Mem), new(People)
	apply := func(version byte, records ...*api.Credential) {
		command, err := (&Command{Credentials: records}).encode()
		require.NoError(t, err)
		command[0] = version
		_, err = Apply(state, new(rsm.Entry), command)
		require.NoError(t, err)
	}
	apply(3,
		&api.Credential{Serial: "1", Name: "left", Roles: officer, Revoked: true},
		&api.Credential{Serial: "2", Name: "invited", Roles: officer, TokenExpires: 1},
		&api.Credential{Serial: "3", Name: "dev", Roles: uint32(vault.AnyUser), Source: vault.AnySource})
	require.Empty(t, watchedIn(state), "a command of 0.5.0 replays as it did")
	require.Equal(t, []string{"left"}, people.Officers(state))
	apply(commandVersion, &api.Credential{Serial: "4", Name: "new", Roles: officer}, &api.Credential{Serial: "5", Name: "left", Roles: officer})
	require.Equal(t, []string{"left", "new"}, people.Officers(state))
}
