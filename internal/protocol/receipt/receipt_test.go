package receipt

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

// signedReceipt returns the file of a receipt of the cluster whose keys come from seed.
func signedReceipt(t testing.TB, seed byte) (*pki.Trust, []byte) {
	trust, err := pki.NewTrust([]byte{seed}, [32]byte{seed}, [32]byte{seed, 1})
	require.NoError(t, err)
	root, err := trust.Root([32]byte{seed})
	require.NoError(t, err)
	id := vault.NewBackupID(0, 0, 1, 2)
	sent := &api.Receipt{Backup: id[:], RequestedBy: "carol", Requested: 1_900_000_000_123, BytesGoneBy: 1_900_600_000_000}
	for s := range vault.Site(vault.Sites) {
		node, err := root.Issue(vault.Identity{Name: "node", Roles: vault.RoleNode, Node: vault.NodeID(s + 1), Site: s})
		require.NoError(t, err)
		signature, err := Sign(node, sent)
		require.NoError(t, err)
		sent.Signatures = append(sent.Signatures, signature)
	}
	r, err := From(sent)
	require.NoError(t, err)
	file, err := json.Marshal(r)
	require.NoError(t, err)
	return trust, file
}

func TestAReceiptIsValidOnlyAsBothSitesSignedIt(t *testing.T) {
	trust, file := signedReceipt(t, 1)
	verify := func(trust *pki.Trust, edit func(*Receipt)) error {
		r, err := Parse(file)
		require.NoError(t, err)
		edit(r)
		_, err = r.Verify(trust)
		return err
	}
	require.NoError(t, verify(trust, func(*Receipt) {}))
	otherCluster, _ := signedReceipt(t, 2)
	require.Error(t, verify(otherCluster, func(*Receipt) {}))
	for name, edit := range map[string]func(*Receipt){
		"backup":         func(r *Receipt) { r.Backup[15]++ },
		"requester":      func(r *Receipt) { r.RequestedBy = "dave" },
		"date":           func(r *Receipt) { r.RequestedAt = r.RequestedAt.Add(time.Nanosecond) },
		"deadline":       func(r *Receipt) { r.BytesGoneBy = r.BytesGoneBy.Add(time.Hour) },
		"one signature":  func(r *Receipt) { r.Signatures = r.Signatures[:1] },
		"one site twice": func(r *Receipt) { r.Signatures[1] = r.Signatures[0] },
	} {
		require.ErrorContains(t, verify(trust, edit), "not valid", name)
	}
	_, err := Parse([]byte(strings.Replace(string(file), `{`, `{"patient":"x",`, 1)))
	require.ErrorContains(t, err, "malformed")
	_, err = Parse([]byte(`{"version":2}`))
	require.ErrorContains(t, err, "newer release")
}

// To most readers of JSON, each of these files would say something that nobody signed.
func TestAFileThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	_, file := signedReceipt(t, 1)
	with := func(fields string) []byte { return []byte(strings.Replace(string(file), `{`, `{`+fields+`,`, 1)) }
	for _, raw := range [][]byte{
		with(`"requested_by":"dave"`),
		[]byte(strings.Replace(string(file), `"requested_by"`, `"requested_by":"dave","REQUESTED_BY"`, 1)),
		append(slices.Clone(file), `{"requested_by":"dave"}`...),
	} {
		_, err := Parse(raw)
		require.ErrorContains(t, err, "malformed")
	}
	wrapped := with(`"receipts":[` + string(file) + `]`)
	require.True(t, IsExport(wrapped))
	_, err := ParseExport(wrapped)
	require.ErrorContains(t, err, "malformed")
}

func FuzzParseExport(f *testing.F) {
	trust, file := signedReceipt(f, 1)
	f.Add([]byte(`{"version":1,"closed":null,"signatures":[{},null],"receipts":[` + string(file) + `]}`))
	f.Add([]byte(`{"receipts":[null]}`))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if e, err := ParseExport(raw); err == nil {
			_, err = e.Verify(trust)
			require.Error(t, err, "no export was signed")
		}
	})
}

func FuzzParse(f *testing.F) {
	trust, file := signedReceipt(f, 1)
	genuine, err := Parse(file)
	require.NoError(f, err)
	f.Add(file)
	f.Add([]byte(`{"version":1,"signatures":[{},null]}`))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if r, err := Parse(raw); err == nil {
			if _, err := r.Verify(trust); err == nil {
				require.Equal(t, genuine.statement(), r.statement())
			}
		}
	})
}
