package browse

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// Each tool saves the folder $LIVE as it was at the time $WHEN.
var otherTools = map[string]struct{ init, save string }{
	"restic": {"restic init", `restic backup "$LIVE" --time "${WHEN/T/ }"`},
	"borg":   {"borg init --encryption none", `borg create --timestamp "$WHEN" "::${WHEN%T*}" "$LIVE"`},
}

func TestR31_TheRecipesBringInAnotherToolsHistory(t *testing.T) {
	needFUSE(t)
	needtest.Programs(t, "restic", "borg", "jq", "fusermount3")
	t.Parallel()
	c := e2e.StartCluster(t)
	officer := vault.Identity{Name: "olga", Roles: vault.RoleCompliance}
	c.As(officer).OK("approval", "list")
	for tool, commands := range otherTools {
		t.Run(tool, func(t *testing.T) {
			work, source := t.TempDir(), "files-"+tool
			live, mount := filepath.Join(work, "srv"), filepath.Join(work, "old")
			require.NoError(t, os.Mkdir(mount, 0o700))
			mover := c.In(t).As(vault.Identity{Name: "ada", Roles: vault.RoleAdmin | vault.RoleSource, Source: "files-*"})
			mover.Env = append(mover.Env, "TZ=UTC", "LIVE="+live, "BORG_REPO="+work+"/repo", "BORG_BASE_DIR="+work,
				"RESTIC_REPOSITORY="+work+"/repo", "RESTIC_PASSWORD=dummy")
			t.Cleanup(func() { _, _ = mover.TryShell("fusermount3 -uz " + mount) }) // the recipe has, unless it failed
			mover.Shell(commands.init)
			dates := []string{"2022-01-31T02:00:00", "2023-01-31T02:00:00"}
			for _, date := range dates {
				e2e.WriteFile(t, filepath.Join(live, "rota"), []byte(date))
				mover.Shell("WHEN=" + date + "; " + commands.save)
			}
			e2e.WriteFile(t, filepath.Join(live, "rota"), []byte("today"))
			today := mover.Backup(live, source).ID

			recipe := "cd " + work + "\n" + e2e.Recipe(t, "archives.md", tool+" mount", "/mnt/old", mount, "/srv", live, "files-1", source)
			require.Contains(t, mover.Shell(recipe), "it takes a second person")
			require.Len(t, mover.List("--source", source), 1)
			c.In(t).As(officer).Shell(e2e.Recipe(t, "archives.md", "approval grant", "files-1", source))
			mover.Shell(recipe)
			require.NotContains(t, mover.Shell(recipe), "it takes a second person")

			listed := mover.List("--source", source)
			require.Len(t, listed, 3)
			require.Equal(t, today, listed[2].ID)
			for _, date := range dates {
				require.Equal(t, date, mover.OK("cat", "latest", filepath.Join(live, "rota"), "--source", source, "--at", date[:4]+"-06-01"))
			}
			c.In(t).OK("erase", today, "--yes")
			mover.Backup(live, source) // it follows on from the history, and misses no mount
		})
	}
}
