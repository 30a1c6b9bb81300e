package enrol

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestR29_TheOfficersOfEarlierReleasesCount(t *testing.T) {
	const officer = uint32(vault.RoleCompliance)
	state, people := new(rsm.Mem), &People{Kept: func() rsm.Reader { return new(rsm.Mem) }}
	apply := func(version byte, records ...*api.Credential) {
		command, err := (&Command{Credentials: records}).encode()
		require.NoError(t, err)
		command[0] = version
		_, err = Apply(state, &rsm.Entry{Emit: func([]byte) {}}, command)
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

func TestH3_TheTrailNamesTheMakersThatARecordLacks(t *testing.T) {
	state := new(rsm.Mem)
	issue := func(by string, record *api.Credential) *api.Caller {
		record.Serial, record.Roles = cmp.Or(record.Serial, record.Name), uint32(vault.RoleAdmin)
		command := &Command{Credentials: []*api.Credential{record}}
		if by != "" {
			command.Request = requests.Own(eventsOf(&vault.Identity{Name: by}, issueAction, command.Credentials)...)
		}
		raw, err := command.encode()
		require.NoError(t, err)
		_, err = Apply(state, &rsm.Entry{Emit: func([]byte) {}}, raw)
		require.NoError(t, err)
		return api.CallerOf(new(identityOf(record)))
	}
	for _, want := range []struct {
		of     *api.Caller
		makers []string
		known  bool
	}{
		{issue("", &api.Credential{Name: "admin"}), nil, true},
		{issue("admin", &api.Credential{Name: "alice", Created: 1, Made: 1}), []string{"admin"}, true},
		{issue("alice", &api.Credential{Name: "deploy", Created: 2, Made: 2}), []string{"alice", "admin"}, true},
		{issue("deploy", &api.Credential{Name: "short", Created: 3, Made: 3, Makers: []string{"deploy"}}), []string{"deploy", "alice", "admin"}, true},
		{issue("", &api.Credential{Name: "forgotten", Made: 4}), nil, false},
		{issue("forgotten", &api.Credential{Name: "heir", Created: 5, Made: 5, Makers: []string{"forgotten"}}), []string{"forgotten"}, false},
		{&api.Caller{Name: "unrecorded", Serial: "x", Made: 6}, nil, false},
		{&api.Caller{Name: "from the secrets", Serial: "y"}, nil, true},
	} {
		makers, known := new(People).Makers(state, want.of)
		require.Equal(t, want.makers, makers, want.of.Name)
		require.Equal(t, want.known, known, want.of.Name)
	}

	// A name that comes twice in a chain hides nobody.
	issue("bob", &api.Credential{Name: "twice", Created: 7, Made: 7, Makers: []string{"bob"}})
	issue("twice", &api.Credential{Name: "approved", Created: 8, Made: 8})
	issue("approved", &api.Credential{Name: "twice", Serial: "anew", Created: 9, Made: 9, Makers: []string{"approved"}})
	makers, _ := new(People).Makers(state, issue("twice", &api.Credential{Name: "last", Created: 10, Made: 10, Makers: []string{"approved", "twice"}}))
	require.Contains(t, makers, "bob")
}

func TestH3_NobodyIssuesUnderAnotherAdministratorsSerial(t *testing.T) {
	f, serial := newFixture(t), pki.NewSerial()
	invite := func(by string) error {
		_, err := f.services[0].issue(t.Context(), &vault.Identity{Name: by, Serial: by, Roles: vault.RoleAdmin}, &api.IssueRequest{
			Ticket: testnet.Ticket(), TokenSeconds: 60,
			Credentials: []*api.Credential{{Serial: serial, Name: "root", Roles: uint32(vault.RoleAdmin), PublicKey: newKey().PublicKey}},
		})
		return err
	}
	require.NoError(t, invite("admin"))
	require.NoError(t, invite("admin"), "a repeat")
	require.ErrorIs(t, invite("alice"), vault.Invalid)
}
