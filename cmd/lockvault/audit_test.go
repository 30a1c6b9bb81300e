package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestF27_AnExportOfTheTrailIsNotTakenForAnEarlierCheck(t *testing.T) {
	path := filepath.Join(t.TempDir(), "kept.json")
	require.NoError(t, os.WriteFile(path, []byte(`[{"site":"east","cell":0,"entries":2,"hash":"ab","uncopied":0}]`), 0o600))
	ends, err := readTrailEnds(path)
	require.NoError(t, err)
	require.Equal(t, []client.AuditTrail{{Site: "east", Entries: 2, Hash: "ab"}}, ends)

	require.NoError(t, os.WriteFile(path, []byte(`[{"site":"east","cell":0,"number":1,"action":"erase"}]`), 0o600))
	_, err = readTrailEnds(path)
	require.ErrorIs(t, err, client.Invalid)
}
