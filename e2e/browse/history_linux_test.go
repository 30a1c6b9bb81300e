package browse

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// Each tool saves the folder $LIVE as it was at the time $WHEN. Only restic can be told the $HOST.
var otherTools = map[string]struct{ init, save string }{
	"restic": {"restic init", `restic backup "$LIVE" --host "$HOST" --time "${WHEN/T/ }"`},
	"borg":   {"borg init --encryption none", `borg create --timestamp "$WHEN" "::${WHEN%T*}" "$LIVE"`},
}

const accessACL = "system.posix_acl_access"

// makeAwkward gives a folder what the tools' mounts lose: a sticky bit, a hard link, and an ACL with one more user.
func makeAwkward(t *testing.T, top string) {
	chart := filepath.Join(top, "drop", "chart")
	e2e.WriteFile(t, chart, []byte("private"))
	require.NoError(t, os.Chmod(filepath.Dir(chart), 0o777|os.ModeSticky))
	require.NoError(t, os.Link(chart, filepath.Join(top, "link")))
	acl, err := hex.DecodeString("02000000" + "01000600ffffffff" + "02000600a20f0000" +
		"04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff")
	require.NoError(t, err)
	if err := unix.Setxattr(chart, accessACL, acl, 0); err != nil {
		t.Log("no ACL is tested:", err)
	}
}

func awkwardIn(t *testing.T, top string) (facts []string) {
	for _, name := range []string{"drop", "drop/chart"} {
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(filepath.Join(top, name), &stat))
		acl := make([]byte, 256)
		size, _ := unix.Getxattr(filepath.Join(top, name), accessACL, acl)
		acl = acl[:max(size, 0)]
		facts = append(facts, fmt.Sprintf("%s: mode %o, %d links, ACL %x", name, stat.Mode, stat.Nlink, acl))
	}
	return facts
}

func TestR31_TheRecipesBringInAnotherToolsHistory(t *testing.T) {
	needtest.Programs(t, "restic", "borg", "jq")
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
			mover.Shell(commands.init)
			dates := []string{"2022-01-31T02:00:00", "2023-01-31T02:00:00"}
			makeAwkward(t, live)
			for _, date := range dates {
				e2e.WriteFile(t, filepath.Join(live, "rota"), []byte(date))
				mover.Shell("HOST=" + source + " WHEN=" + date + "; " + commands.save)
			}
			if tool == "restic" {
				mover.Shell("HOST=payroll WHEN=2023-02-28T02:00:00; " + commands.save)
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
			restored := filepath.Join(work, "restored")
			mover.OK("restore", listed[0].ID, restored)
			require.Equal(t, awkwardIn(t, live), awkwardIn(t, restored))
			c.In(t).OK("erase", today, "--yes")
			mover.Backup(live, source) // it follows on from the history, and misses no mount
		})
	}
}
