package group_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/group"
)

// The protocol as a whole is tested by package sim.

const logLength = 100

var errNoTwin = vault.Errorf(vault.Unavailable, "no twin")

// homeAlone lets a group get as far as its join.
type homeAlone struct {
	group.Cluster
	state  rsm.Mem
	joined []*catalog.GroupMember
}

func (*homeAlone) Together(steps ...func()) {
	for _, step := range steps {
		step()
	}
}

func (*homeAlone) Each(int, func(int))                  {}
func (*homeAlone) Today(context.Context) (int64, error) { return 1, nil }
func (h *homeAlone) View(read func(rsm.Reader))         { read(&h.state) }
func (*homeAlone) Abandon(vault.BackupID)               {}
func (*homeAlone) NewPack([]string) (id vault.PackID)   { return id }
func (*homeAlone) Epochs() (epochs vault.Cycles)        { return epochs }

func (h *homeAlone) Propose(_ context.Context, command *catalog.Command) ([]byte, error) {
	return catalog.Apply(&h.state, &rsm.Entry{Index: logLength, Emit: func([]byte) {}}, command.Encode())
}

func (*homeAlone) Confirm(refset.Set) func(context.Context) (refset.Set, error) {
	return func(context.Context) (refset.Set, error) { return nil, nil }
}

func (*homeAlone) Wrap(context.Context, vault.BackupID, []vault.BackupID, []vault.BackupKey) ([]*catalog.Wrap, error) {
	return nil, nil
}

func (h *homeAlone) Join(_ context.Context, open *catalog.Command, _ []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	h.joined = open.GetOpenGroup().Members
	return nil, nil, errNoTwin
}

func prepare(t *testing.T, members ...*group.Member) *homeAlone {
	home := new(homeAlone)
	group.New(home, 1, vault.NewBackupID(0, 0, 1, 1), members).Prepare(t.Context())
	return home
}

// Both copies would store different shards under one name, and neither key could be read again.
func TestR14_ARepeatedSaveIsInAGroupOnlyOnce(t *testing.T) {
	id := vault.NewBackupID(0, 0, 1, 2)
	first, again := &group.Member{ID: id, Source: "a"}, &group.Member{ID: id, Source: "a"}
	require.Len(t, prepare(t, first, again).joined, 1)
	require.ErrorIs(t, first.Err, errNoTwin)
	require.ErrorIs(t, again.Err, vault.Busy)
}

// It names a cut-off that this log never had.
func TestR16_ASaveThatBeganOnALogWhichHasBeenLostStartsAgain(t *testing.T) {
	old := &group.Member{ID: vault.NewBackupID(0, 0, 1, 2), Source: "a", CutOff: 1}
	fresh := &group.Member{ID: vault.NewBackupID(0, 0, 1, 3), Source: "b"}
	require.Len(t, prepare(t, old, fresh).joined, 1)
	require.ErrorIs(t, old.Err, vault.Stale)
}

func TestR3_AMemberWhoseParentTheOpeningDidNotChooseStartsAgain(t *testing.T) {
	orphan := &group.Member{ID: vault.NewBackupID(0, 0, 1, 2), Source: "a", Parent: vault.NewBackupID(0, 0, 1, 4)}
	require.Len(t, prepare(t, orphan, &group.Member{ID: vault.NewBackupID(0, 0, 1, 3), Source: "b"}).joined, 1)
	require.ErrorIs(t, orphan.Err, vault.Stale)
}
