//go:build unix

package storage_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// putTree sends files unasked, with the draft of their tree. It returns the refs that came back, and that draft.
func putTree(h *nodetest.ByHand, files ...[]byte) (refs []vault.Ref, draft []byte) {
	request, builder := &api.PutRequest{Upload: h.Begun.Upload}, tree.NewBuilder(nil)
	require.NoError(h, builder.Add(&tree.Entry{Kind: tree.Dir, Mode: 0o755}))
	for i, plain := range files {
		key := h.Codec.Key(plain)
		sealed := h.Codec.Seal(nil, &key, plain)
		request.Keys, request.Sealed = append(request.Keys, key[:]...), append(request.Sealed, sealed...)
		request.Lengths = append(request.Lengths, uint32(len(sealed)))
		file := nodetest.FileOf(fmt.Sprint(i), 0, nodetest.WholeChunk(vault.Pointer{Ref: tree.DraftRef(i), Key: key, Size: uint32(len(plain))}))
		require.NoError(h, builder.Add(&file))
	}
	draft, err := builder.Finish()
	require.NoError(h, err)
	request.Drafts = [][]byte{draft}
	reply, err := api.Put.Call(h.Ctx, h.Route, request)
	require.NoError(h, err)
	h.Grants = append(h.Grants, reply.Grant)
	refs, err = vault.ParseRefs(reply.Refs)
	require.NoError(h, err)
	return refs, draft
}

func TestR10_APutAmongRivalsStoresOnlyWhatItCannotClaim(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(nodetest.MachineNamed("laptop"))
		defer done()
		shared, own := []byte("a library"), []byte("a letter")
		requireRestores := func(root vault.Ref, draft []byte, refs ...vault.Ref) {
			plain, err := (&tree.Completion{Chunks: refs}).Complete(draft)
			require.NoError(t, err)
			request := &api.CommitRequest{Upload: h.Begun.Upload, Ticket: h.Begun.Ticket, Grants: h.Grants}
			pointer := vault.Pointer{Ref: root, Key: h.Codec.Key(plain), Size: uint32(len(plain))}
			if root.IsZero() {
				request.SealedRoot = h.Codec.SealRoot(&pointer.Key, plain)
			}
			request.Manifest = &api.Manifest{Root: pointer.Append(nil)}
			_, err = api.Commit.Call(h.Ctx, h.Route, request)
			require.NoError(t, err)
			for _, site := range nodetest.SiteNames {
				require.Equal(t, map[string]string{"": "", "0": string(shared), "1": string(own)}, nodetest.ContentsOf(t, c.Client(site), client.BackupID(h.Begun.Upload)))
			}
		}

		h.Begin()
		first := h.Put(shared).Ref
		refs, _ := putTree(h, shared)
		require.Equal(t, []vault.Ref{first}, refs, "the node expected no race, so its draft points to the loser")

		h.Begin()
		refs, draft := putTree(h, shared, own)
		require.Equal(t, []vault.Ref{first, {Pack: refs[1].Pack}, {Pack: refs[1].Pack, Slot: 1}}, refs, "the pack has no second copy")
		requireRestores(refs[2], draft, refs[:2]...)

		h.Begin()
		allow := c.RefuseCalls("claim.claim")
		again, _ := putTree(h, shared, own)
		allow()
		require.Len(t, again, 2, "the draft points to what could not be claimed")
		require.NotContains(t, refs, again[0])
		require.NotContains(t, refs, again[1])
		requireRestores(vault.Ref{}, draft, again...)
	})
}
