package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestF126_ARecordSaysThatSomeNamesHadNoRoom(t *testing.T) {
	d, err := OpenDisk([]string{t.TempDir()}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	r := d.Review()
	for id := range uint32(200) {
		r.accounts = append(r.accounts, &api.Account{Id: id, Name: []byte("a nurse")})
	}
	require.False(t, r.coverage(nil, 10000).LacksAccounts())
	require.True(t, r.coverage(nil, 1000).LacksAccounts())
}
