package group_test

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/group"
)

// homeAndTwin lets a group get as far as the command that commits it.
type homeAndTwin struct {
	homeAlone
	committed []*catalog.GroupCommit
}

func (*homeAndTwin) Each(count int, do func(int)) {
	for i := range count {
		do(i)
	}
}

func (*homeAndTwin) Wrap(_ context.Context, _ vault.BackupID, ids []vault.BackupID, _ []vault.BackupKey) ([]*catalog.Wrap, error) {
	return make([]*catalog.Wrap, len(ids)), nil
}

func (*homeAndTwin) Join(_ context.Context, _ *catalog.Command, keys []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	return &catalog.Upload{Group: &catalog.Group{Parents: make([]byte, len(keys)*len(vault.BackupID{}))}}, make([]*catalog.Wrap, len(keys)), nil
}

func (*homeAndTwin) Store(context.Context, vault.PackID, []pack.Chunk) (cycles vault.Cycles, _ error) {
	return cycles, nil
}

func (*homeAndTwin) Publish(_ context.Context, _ []vault.ChunkID, refs, _ []vault.Ref) []vault.Ref {
	return refs
}

func (*homeAndTwin) Displaced(context.Context, iter.Seq2[vault.ChunkID, vault.Ref]) map[vault.Ref]vault.Ref {
	return nil
}

func (h *homeAndTwin) Propose(ctx context.Context, command *catalog.Command) ([]byte, error) {
	if commit := command.GetCommitGroup(); commit != nil {
		h.committed = commit.Members
		return nil, errNoTwin
	}
	return h.homeAlone.Propose(ctx, command)
}

// panicsIn is content that panics in the method of that name.
type panicsIn string

func (p panicsIn) Tree(_, nodes []vault.Ref) ([]pack.Chunk, error) {
	if p == "Tree" {
		panic(p)
	}
	return make([]pack.Chunk, len(nodes)), nil
}

func (p panicsIn) Commit(context.Context, refset.Set, *vault.BackupKey, int64) (*catalog.Commit, error) {
	if p == "Commit" {
		panic(p)
	}
	return &catalog.Commit{Backup: new(catalog.Backup)}, nil
}

func TestAPanicOverOneMemberFailsNoOther(t *testing.T) {
	var members []*group.Member
	for i, name := range []string{"Tree", "nothing", "Commit"} {
		members = append(members, &group.Member{ID: vault.NewBackupID(0, 0, 1, uint64(2+i)), Source: name, TreeNodes: 1, Content: panicsIn(name)})
	}
	cluster := new(homeAndTwin)
	g := group.New(cluster, 1, vault.NewBackupID(0, 0, 1, 1), members)
	g.Prepare(t.Context())
	g.Commit(t.Context())
	require.Len(t, cluster.committed, 1)
	require.Equal(t, "nothing", cluster.committed[0].Commit.Backup.Source)
	for _, failed := range []*group.Member{members[0], members[2]} {
		require.ErrorContains(t, failed.Err, "internal error")
		require.ErrorIs(t, failed.Err, vault.Unavailable)
	}
}
