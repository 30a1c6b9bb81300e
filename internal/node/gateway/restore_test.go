package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

func TestR15_AnUploadCannotReadAParentThatWasErased(t *testing.T) {
	withUpload(t, func(t *testing.T, first, behind *Gateway, request *api.CommitRequest, root vault.Ref) {
		commitUnheard(t, first, request, root)
		child, err := first.Twin.Begin(t.Context(), owner, &api.BeginRequest{Source: "a"}, nil)
		require.NoError(t, err)
		read := &api.ReadRequest{Backup: child.Id}
		allowed, _, err := behind.readRights(t.Context(), owner, read)
		require.NoError(t, err)
		require.True(t, allowed.Has(root))

		behind.Log.(*lagging).freeze()
		const sequence = catalog.FirstSequence + 1
		for _, command := range []*catalog.Command{
			{Op: &catalog.Command_Intend{Intend: &catalog.Intent{
				Action: catalog.Action_ERASE, Sequence: sequence, Request: make([]byte, catalog.RequestIDBytes),
				Date: time.Now().UnixMilli(), Passed: make([]int64, vault.Sites),
			}}},
			{Op: &catalog.Command_Settle{Settle: &catalog.Decision{Sequence: sequence}}},
		} {
			command.Id = request.Upload
			_, err := first.Log.Propose(t.Context(), rsm.Catalog, command.Encode())
			require.NoError(t, err)
		}
		for _, g := range []*Gateway{first, behind} {
			_, _, err := g.readRights(t.Context(), owner, read)
			require.ErrorIs(t, err, vault.NotFound)
		}
	})
}

func TestOnlyTheRestoreRoleOrARecoveryCredentialMakesARestoreCritical(t *testing.T) {
	withUpload(t, func(t *testing.T, g, _ *Gateway, request *api.CommitRequest, root vault.Ref) {
		commitUnheard(t, g, request, root)
		operator := &vault.Identity{Name: "operator", Roles: vault.RoleRestore}
		replacement := *owner
		replacement.Recovery = true
		for from, want := range map[*vault.Identity]packs.Priority{owner: packs.Restore, operator: packs.Critical, &replacement: packs.Critical} {
			_, priority, err := g.readRights(t.Context(), from, &api.ReadRequest{Backup: request.Upload, Critical: true})
			require.NoError(t, err)
			require.Equal(t, want, priority, from.Name)
		}
	})
}
