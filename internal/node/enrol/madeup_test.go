package enrol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAR5_TheRecordsThatAnEarlierImportLeftCountForNothing(t *testing.T) {
	f, importer := newFixture(t), ImportOf("jan")
	s, machine := f.services[0], f.issue("pc-1", 0)
	command, err := (&Command{Credentials: []*api.Credential{recordOf(importer)}}).encode()
	require.NoError(t, err)
	for _, node := range f.net.Nodes {
		_, err = node.Log.Propose(t.Context(), rsm.Enrol, command)
		require.NoError(t, err, "a log of 0.8.0 replays as it did")
	}
	require.NoError(t, s.config.Records.Change(t.Context(), nil, func(tx *records.Tx) error {
		tx.Put(record.Officer, []byte(importer.Name), []byte{formatVersion})
		return nil
	}))

	listed, err := s.matching(t.Context(), bothSites, "")
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, machine.Serial, listed[0].Serial)
	require.Empty(t, s.people.Officers(f.records()))
	require.Len(t, slices.Collect(Copies(f.records())), 1)
	census, err := s.TakeCensus(t.Context(), s.config.Keyring())
	require.NoError(t, err)
	require.Len(t, census.working, 1)
}

func TestAR5_NothingMakesACredentialOfAMadeUpIdentity(t *testing.T) {
	f, importer := newFixture(t), ImportOf("jan")
	require.ErrorIs(t, f.services[0].record(t.Context(), importer), vault.Invalid)
	require.ErrorIs(t, CheckIdentity(importer), vault.Invalid)
}
