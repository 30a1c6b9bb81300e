package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func (w *world) listLost(s vault.Site, refs refset.Set) {
	losses := &packdir.Listing{From: []byte{0}, To: []byte{0xff}, Refs: refs.Encode()}
	_, err := packdir.Apply(&w.state[s], &rsm.Entry{Emit: func([]byte) {}}, (&packdir.Command{Listing: losses}).Encode())
	require.NoError(w, err)
}

func TestR3_ChunksKnownToBeLostAreNeitherInheritedNorCommitted(t *testing.T) {
	w := newWorld(t)
	w.backup(east, laptop(), refsOf(1, 2))
	w.listLost(east, refsOf(3))
	running := w.begin(east, laptop())
	require.NotEmpty(t, running.Parent, "a loss elsewhere takes no parent away")

	w.listLost(east, refsOf(2, 3))
	_, err := w.try(east, w.commitCommands(running, 1, refsOf(1, 2))...)
	require.ErrorIs(t, err, vault.Damaged)
	require.Nil(t, GetBackup(w.at(east), running.ID()))

	next := w.begin(east, laptop())
	require.Empty(t, next.Parent)
	require.NotZero(t, next.ParentFiles, "the guard for empty sources still holds")

	fromWest := w.begin(west, laptop())
	require.NotEmpty(t, fromWest.Parent)
	require.Empty(t, GetUpload(w.at(east), fromWest.ID()).Parent, "so the inherited refs are claimed")

	w.listLost(east, nil)
	require.NotEmpty(t, w.begin(east, laptop()).Parent, "the pack was found again")
}

func TestR17_ABackupThatIsKnownToBeLostDisplacesNoneBeforeItIsMarked(t *testing.T) {
	w := newWorld(t)
	good := w.backup(east, &Upload{Source: "db"}, refsOf(1))
	w.backup(east, &Upload{Source: "db"}, refsOf(2))
	w.listLost(east, refsOf(2))
	require.Equal(t, policy.Forever, w.keptFor(t, good))
}
