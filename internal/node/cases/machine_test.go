package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func history(t testing.TB) (commands [][]byte) {
	for _, c := range []*api.Case{
		{Reference: "DSR-1", Deadline: 30, Nonce: 1, SealedPaths: []byte("sealed")},
		{Reference: "DSR-1", Deadline: 99, Nonce: 2, SealedPaths: []byte("a rival's")},
		{Reference: "DSR-1", Backups: [][]byte{[]byte("one backup's ID.")}},
		{Reference: "DSR-1", Closed: 20, ClosedBy: "carol"},
		{Reference: "DSR-1", Closed: 25, ClosedBy: "dave"},
	} {
		command, err := encode(c)
		require.NoError(t, err)
		commands = append(commands, command)
	}
	return commands
}

func TestLateCommandsNeitherReopenACaseNorBringItsPathsBack(t *testing.T) {
	state, commands := new(rsm.Mem), history(t)
	_, err := Apply(state, nil, commands[2])
	require.ErrorIs(t, err, vault.NotFound)
	for _, command := range append(commands, commands[:3]...) {
		_, err := Apply(state, nil, command)
		require.NoError(t, err)
	}
	var shown api.CasesReply
	require.NoError(t, new(service).show(state, &api.CasesRequest{Reference: "DSR-1"}, &shown))
	require.Equal(t, &api.Case{
		Reference: "DSR-1", Deadline: 30, Nonce: 1, Closed: 20, ClosedBy: "carol", Backups: [][]byte{[]byte("one backup's ID.")},
	}, shown.Cases[0])
}

func FuzzApply(f *testing.F) {
	commands := history(f)
	for _, command := range commands {
		f.Add(command)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		state := new(rsm.Mem)
		for _, c := range [][]byte{commands[0], command} {
			_, _ = Apply(state, nil, c) // most are malformed
		}
		c, err := get(state, "DSR-1")
		require.NoError(t, err)
		require.EqualValues(t, 30, c.Deadline)
	})
}

func TestAClosingDoesNotCountForABackupThatWasReinstatedAfterItsSearch(t *testing.T) {
	state, at := new(rsm.Mem), &rsm.Entry{Emit: func([]byte) {}}
	apply := func(c *Command) *api.Case {
		raw, err := c.encode()
		require.NoError(t, err)
		raw, err = Apply(state, at, raw)
		require.NoError(t, err)
		merged, err := decode(raw)
		require.NoError(t, err)
		return merged
	}
	apply(&Command{Case: &api.Case{Reference: "DSR-1", Deadline: 30, Nonce: 1, SealedPaths: []byte("sealed")}})
	reinstated := &Command{Case: &api.Case{Reference: "DSR-1"}, Opening: &api.Opening{Nonce: 2, Reinstated: []byte("a backup")}}
	told := apply(reinstated)
	require.False(t, needsPaths(told))
	require.Zero(t, apply(&Command{Case: &api.Case{Reference: "DSR-1", Nonce: 1, Closed: 20}}).Closed)

	closed := apply(&Command{Case: &api.Case{Reference: "DSR-1", Nonce: 1, Rivals: told.Rivals, Closed: 21}})
	require.NotZero(t, closed.Closed)
	require.NotZero(t, apply(reinstated).Closed, "a repeat reopens nothing")
	reinstated.Opening.Nonce++
	require.True(t, needsPaths(apply(reinstated)))
	require.True(t, needsPaths(apply(&Command{Case: closed, Copied: true})), "nor does an old copy close it again")
}
