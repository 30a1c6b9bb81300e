package windows

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func backUp(w *e2e.Windows, args ...string) (s e2e.Saved) {
	w.JSON(&s, append([]string{"backup", "--source", "pc"}, args...)...)
	return s
}

func TestR28_OnWindowsTimesProveNothingAcrossARestart(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	writeDocuments(t, w.Drive+"/Data")
	const all = documents * documentBytes
	require.EqualValues(t, all, backUp(w, `C:\Data`).ReadBytes)
	second := backUp(w, `C:\Data`).ReadBytes
	require.Positive(t, second, "a thirtieth is read anyway")
	require.Less(t, second, int64(all/10))

	// The size and the modification time stay, so only the change time tells.
	c.Shell("cd " + w.Drive + `/Data/Docs/1; f='Müller 1.txt'; cp -p "$f" ../../../was; printf edited | dd of="$f" conv=notrunc; touch -r ../../../was "$f"`)
	require.Equal(t, "edited", c.OK("cat", backUp(w, `C:\Data`).ID, "Docs/1/Müller 1.txt")[:6])

	w.Restart()
	require.EqualValues(t, all, backUp(w, `C:\Data`).ReadBytes, "Wine has no journal that could vouch for them")
	backUp(w, `C:\Data`, "--trust-restarts")
	w.Restart()
	require.Less(t, backUp(w, `C:\Data`, "--trust-restarts").ReadBytes, int64(all/10))
}

func TestR17_OnWindowsAFileInUseIsNamedOrReadEachNight(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	const mailBytes = 1 << 20
	e2e.WriteFile(t, w.Drive+"/Data/mail.pst", e2e.RandomBytes(1, mailBytes))
	e2e.WriteFile(t, w.Drive+"/Data/letter", []byte("dear"))
	release := hold(t, w, `C:\Data\mail.pst`, "alone")
	r := w.Run("backup", `C:\Data`, "--source", "pc")
	require.Equal(t, 7, r.Code, r.Stderr)
	require.Regexp(t, `mail.pst.*locked.*--snapshot`, r.Stderr)

	r = w.Run("backup", `C:\Data`, "--source", "pc", "--snapshot")
	require.Equal(t, 1, r.Code, "Wine makes no shadow copy: %s", r.Stderr)
	require.Regexp(t, "cannot take a snapshot.*: vss: ", r.Stderr)
	require.Len(t, c.List(), 1)
	release()

	release = hold(t, w, `C:\Data\mail.pst`, "shared")
	for range 2 {
		require.GreaterOrEqual(t, backUp(w, `C:\Data`).ReadBytes, int64(mailBytes), "its writer need not move its times")
	}
	release()
	backUp(w, `C:\Data`)
	require.Less(t, backUp(w, `C:\Data`).ReadBytes, int64(mailBytes))
}

func TestOnWindowsACopyIsSavedAsTheLivePath(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	e2e.WriteFile(t, w.Drive+"/Copy/Docs/letter", []byte("then"))
	e2e.WriteFile(t, w.Drive+"/Data/Docs/letter", []byte("now"))
	require.Equal(t, "then", c.OK("cat", backUp(w, `C:\Copy`, "--as", `C:\Data`).ID, `C:\Data\Docs\letter`))
}

func TestOnWindowsANameThatCannotBeOpenedIsNamed(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	for _, name := range []string{"a", "a:b", "dot.", "dot", "nul.txt"} {
		e2e.WriteFile(t, w.Drive+"/Data/"+name, []byte(name))
	}
	r := w.Run("backup", `C:\Data`, "--source", "pc")
	require.Equal(t, 7, r.Code, r.Stderr)
	require.Contains(t, r.Stderr, "a:b")
	require.NoError(t, os.Remove(w.Drive+"/Data/a:b"))
	for _, name := range []string{"a", "dot.", "dot", "nul.txt"} {
		require.Equal(t, name, c.OK("cat", c.List()[0].ID, name))
	}
}

func TestOnWindowsAWholeDriveIsSaved(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	e2e.WriteFile(t, w.Drive+"/Data/letter", []byte("dear"))
	id := backUp(w, `C:\`, "--exclude", `C:\*`, "--exclude", `!C:\Data`).ID
	require.Equal(t, "dear", w.OK("cat", id, `C:\Data\letter`))
	require.Equal(t, "dear", c.Shell("lockvault restore "+id+" --tar - 2>/dev/null | tar -xO 2>/dev/null"))

	e2e.WriteFile(t, w.Drive+"/Data/letter", []byte("spoilt"))
	w.OK("restore", id, `C:\`, "--path", `C:\Data`, "--delete", "--yes")
	require.Equal(t, "dear", c.Shell("cat "+w.Drive+"/Data/letter"))
}
