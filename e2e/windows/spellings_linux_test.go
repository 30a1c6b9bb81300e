package windows

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestMA3_OnWindowsEachSpellingOfAPathMeansTheSame(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	for _, name := range []string{"kept", "Root/f", "Class/f", "Long/f", "Slash/f"} {
		e2e.WriteFile(t, w.Drive+"/People/"+name, []byte(name))
	}
	r := w.Run("backup", `\\?\C:\People`, "--source", "pc", "--exclude", `\People\Root`, "--exclude", `[cC]:\People\Class`,
		"--exclude", `\\?\C:\People\Long`, "--exclude", `/People/Slash`)
	require.Zero(t, r.Code, r.Stderr)
	require.Contains(t, r.Stderr, "write ?:/People/Slash")
	saved := c.OK("ls", "latest", "--source", "pc")
	require.Contains(t, saved, "Slash")
	require.NotRegexp(t, "Root|Class|Long", saved)
	for _, path := range []string{`C:\People\kept`, `\\?\C:\People\kept`} {
		require.Equal(t, "kept", c.OK("cat", "latest", path, "--source", "pc"))
		require.Contains(t, c.OK("find", path), "kept")
	}

	// A rollback spares what those patterns left out, and names what it cannot delete.
	for _, name := range []string{"new", "note.", "drop /payload.exe"} {
		e2e.WriteFile(t, w.Drive+"/People/"+name, []byte(name))
	}
	for _, how := range []string{"--dry-run", "--yes"} {
		r = w.Run("restore", "latest", `C:\People`, "--source", "pc", "--delete", how)
		require.Equal(t, 1, r.Code, r.Stderr)
		require.Regexp(t, `note\..*does not allow that name`, r.Stderr)
		require.Regexp(t, `drop .*does not allow that name`, r.Stderr)
	}
	require.NoFileExists(t, w.Drive+"/People/new")
	for _, name := range []string{"Root", "Class", "Long"} {
		require.FileExists(t, w.Drive+"/People/"+name+"/f")
	}
}

func TestMA7_OnWindowsOthersCannotReadACredentialOrAKey(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	w.OK("archive", "keygen", "--out", `C:\vault.key`)
	w.OK("credential", "issue", "pc", "--out", `C:\own.json`)
	// Wine keeps an ACL as a mode, whose last digit is what everyone may do.
	require.Regexp(t, `^..0\n..0\n$`, c.Shell("cd "+w.Drive+"; stat -c %a vault.key own.json"))
}
