package tiebreaker

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// mountAll makes every folder lie on a kind of file system until the test ends.
func mountAll(t *testing.T, kind string) {
	told, listed := kindOf, listedKindOf
	t.Cleanup(func() { kindOf, listedKindOf = told, listed })
	kindOf = func(string) (string, error) { return kind, nil }
	listedKindOf = func(string) string { return kind }
}

func TestKE4_OnlyAFileSystemThatNamesExclusivelyGivesATurn(t *testing.T) {
	for _, kind := range []string{"fuse.rclone", "fuse.s3fs", "fuse", "fuse.sshfs", "davfs", "virtual NTFS", "newfs"} {
		t.Run(kind, func(t *testing.T) {
			log, turn := founded(t) // by a release that took any folder
			mountAll(t, kind)

			dir := t.TempDir()
			_, err := Prepare(dir, &site.Map{ClusterId: []byte{1}})
			require.ErrorIs(t, err, ErrNotExclusive)
			made, err := os.ReadDir(dir)
			require.NoError(t, err)
			require.Empty(t, made)

			require.ErrorIs(t, log.Check(turn), ErrNotExclusive)
			requireRefused(t, log, turn, "east", kind)
			require.Contains(t, Warning(log.dir), kind)

			require.NoError(t, log.Touch(), "the cluster must be able to move away")
			require.NoError(t, log.Close())
		})
	}
}

func TestKE4_ASharesTiebreakerIsTaken(t *testing.T) {
	for _, kind := range []string{"nfs4", "cifs"} {
		mountAll(t, kind)
		log, turn := founded(t)
		require.NoError(t, log.Check(turn))
		mustClaim(t, log, turn, "east")
		require.Empty(t, Warning(log.dir))
	}
}
