//go:build unix

package storage

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// putDrafts sends one chunk and some drafts.
func (u *rawUpload) putDrafts(content []byte, drafts ...[]byte) (refs []vault.Ref, grant []byte, err error) {
	key := u.codec.Key(content)
	sealed := u.codec.Seal(nil, &key, content)
	reply, err := api.Put.Call(u.t.Context(), u.route, &api.PutRequest{
		Upload: u.id, Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed, Drafts: drafts,
	})
	if err == nil {
		refs, err = vault.ParseRefs(reply.Refs)
	}
	return refs, reply.GetGrant(), err
}

// commitStored commits a root that is stored already.
func (u *rawUpload) commitStored(grant, plain []byte, ref vault.Ref) error {
	root := vault.Pointer{Ref: ref, Key: u.codec.Key(plain), Size: uint32(len(plain))}
	_, err := api.Commit.Call(u.t.Context(), u.route, &api.CommitRequest{
		Ticket: u.ticket(),
		Upload: u.id, Grants: [][]byte{grant}, Manifest: &api.Manifest{Root: root.Append(nil)},
	})
	return err
}

// checkDrafts is a part of TestAFaultyClientLosesNoDataAndGainsNone. theirs is another source's chunk, which holds secret.
func checkDrafts(c *e2e.Cluster, theirs vault.Pointer, secret []byte) {
	t, u := c.T, beginRaw(c, "drafter")
	pointer := func(content []byte, ref vault.Ref) vault.Pointer {
		return vault.Pointer{Ref: ref, Key: u.codec.Key(content), Size: uint32(len(content))}
	}
	first, second := e2e.RandomBytes(46, 900), e2e.RandomBytes(47, 900)
	draft := treeOf(t, pointer(first, tree.DraftRef(0)))
	for name, bad := range map[string][][]byte{
		"cut short":       {draft[:len(draft)-1]},
		"empty":           {nil},
		"no such chunk":   {treeOf(t, pointer(first, tree.DraftRef(1)))},
		"points to later": {treeOf(t, pointer(first, tree.DraftNodeRef(0)))},
		"too many":        slices.Repeat([][]byte{draft}, api.MaxBatchChunks),
		"too long":        {make([]byte, api.MaxSaveTreeBytes+1)},
	} {
		_, _, err := u.putDrafts(first, bad...)
		require.ErrorIs(t, err, vault.Invalid, name)
	}

	refs, _, err := u.putDrafts(secret, treeOf(t, pointer(secret, tree.DraftRef(0))))
	require.NoError(t, err)
	require.Equal(t, []vault.Ref{theirs.Ref}, refs, "a draft of a copy that lost its race is of no use")

	refs, grant, err := u.putDrafts(second, treeOf(t, pointer(second, tree.DraftRef(0)), theirs))
	require.NoError(t, err)
	require.ErrorIs(t, u.commitStored(grant, treeOf(t, pointer(second, refs[0]), theirs), refs[1]), vault.Denied)

	refs, grant, err = u.putDrafts(first, draft)
	require.NoError(t, err)
	require.Equal(t, refs[0].Pack, refs[1].Pack)
	require.NoError(t, u.commitStored(grant, treeOf(t, pointer(first, refs[0])), refs[1]))
	require.Equal(t, string(first), c.OK("cat", u.name(), "file"))
}
