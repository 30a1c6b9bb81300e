package access_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// promises.md: "Each lock, hold, erasure, redaction, expiry and restore is in a hash-chained trail at both sites",
// and of copies outside: "Use the audit trail to find the restores."
func TestABackupsFilesCannotBeReadWithoutAnEntryInTheTrail(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := o.Save(nodetest.Text("data"), client.BackupOptions{Source: "records"})
		nodetest.Restores(o.T, o.Cluster.Client(nodetest.SiteNames[0]), id, []byte("text"))
		require.Equal(o, map[string]int{"restore": 1}, o.Actions(), "a restore is one entry")
		h, done := o.ByHand(vault.Identity{Name: "scheduler", Roles: vault.RoleSource, Source: vault.AnySource})
		defer done()
		through := id[:]
		fetch := func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
			reply, err := api.Read.Call(ctx, h.Route, &api.ReadRequest{Backup: through, Refs: pointers[0].Ref.Append(nil)})
			if err != nil {
				return nil, err
			}
			plain, err := h.Codec.Open(nil, &pointers[0].Key, reply.Sealed)
			return [][]byte{plain}, err
		}
		hello, err := api.Hello.Call(o.Ctx, h.Route, &api.BeginRequest{Source: "records"})
		require.NoError(o, err)
		root, err := vault.ParsePointer(hello.ParentManifest.Root)
		require.NoError(o, err)
		read := func() {
			entry, err := tree.NewReader(o.Ctx, root, fetch).Lookup("data")
			require.NoError(o, err)
			content, err := fetch(o.Ctx, []vault.Pointer{entry.Content.Extents[0].Pointer})
			require.NoError(o, err)
			require.Equal(o, "text", string(content[0]))
		}
		read()
		require.Equal(o, 1, o.Actions()["read"])

		h, done = o.ByHand(nodetest.MachineNamed("records"))
		defer done()
		h.Begin()
		through = h.Begun.Upload
		read()
		require.Equal(o, 2, o.Actions()["read"], "as the parent of an upload")
	})
}
