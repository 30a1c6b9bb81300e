package windows

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestOnWindowsABackupOfSeveralDrivesRestoresToAFolderForEach(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	second := t.TempDir()
	require.NoError(t, os.Symlink(second, w.Drive+"/../dosdevices/d:"))
	w.Restart()
	e2e.WriteFile(t, w.Drive+"/Data/C/main.c", []byte("int main;"))
	e2e.WriteFile(t, w.Drive+"/Data/large", e2e.RandomBytes(1, 1<<20))
	e2e.WriteFile(t, second+"/Docs/Letter.txt", []byte("dear"))
	require.NoError(t, os.Link(second+"/Docs/Letter.txt", second+"/Docs/Linked.txt"))
	data, docs := contents(t, w.Drive+"/Data"), contents(t, second+"/Docs")
	id := backUp(w, `C:\Data`, `d:\Docs`).ID

	w.OK("restore", id, `C:\Back`, "--dry-run")
	require.NoDirExists(t, w.Drive+"/Back")
	w.OK("restore", id, `C:\Back`)
	require.Equal(t, "C\nD\n", c.Shell("ls -A "+w.Drive+"/Back"))
	require.Equal(t, data, contents(t, w.Drive+"/Back/C/Data"))
	require.Equal(t, docs, contents(t, w.Drive+"/Back/D/Docs"))

	w.OK("restore", id, `C:\Part`, "--path", `D:\docs`, "--delete", "--yes")
	require.Equal(t, "D\n", c.Shell("ls -A "+w.Drive+"/Part"))
	require.Equal(t, docs, contents(t, w.Drive+"/Part/D/Docs"))

	// An interrupted restore has left half a file in its staging.
	allPaths := sha256.Sum256(nil)
	staging := fmt.Sprintf("%s/Again/%s%s-%x", w.Drive, tree.StagingMark, id, allPaths[:8])
	e2e.WriteFile(t, staging+"/C/Data/large", e2e.RandomBytes(1, 1<<20)[:1<<19])
	e2e.WriteFile(t, staging+"/D/Docs/Letter.txt", []byte("de"))
	w.OK("restore", id, `C:\Again`, "--overwrite")
	require.Equal(t, "C\nD\n", c.Shell("ls -A "+w.Drive+"/Again"))
	require.Equal(t, data, contents(t, w.Drive+"/Again/C/Data"))
	require.Equal(t, docs, contents(t, w.Drive+"/Again/D/Docs"))

	e2e.WriteFile(t, w.Drive+"/plan.yaml", []byte(`restore: [{sources: pc, to: 'C:\Recovered'}]`))
	for range 2 { // the second run finds it in place
		w.OK("recover", `C:\plan.yaml`)
		require.Equal(t, docs, contents(t, w.Drive+"/Recovered/D/Docs"))
	}

	// A folder that is merely called C is no drive.
	e2e.WriteFile(t, w.Drive+"/Languages/C/Data/large", []byte("mine"))
	e2e.WriteFile(t, w.Drive+"/Languages/C/Data/extra", []byte("mine"))
	languages := contents(t, w.Drive+"/Languages")
	for _, args := range [][]string{
		{`C:\Languages`},
		{`C:\Languages`, "--overwrite"},
		{`C:\Languages`, "--delete", "--yes"},
		{`C:\Languages`, "--delete", "--dry-run"},
		{`C:\Languages`, "--delete", "--yes", "--path", `C:\Data`},
		{`D:\`, "--delete", "--yes"},
	} {
		r := w.Run(append([]string{"restore", id}, args...)...)
		require.Equal(t, 1, r.Code, "%q: %s", args, r.Stderr)
		require.Contains(t, r.Stderr, "several drives", args)
		require.Equal(t, languages, contents(t, w.Drive+"/Languages"), args)
		require.Equal(t, docs, contents(t, second+"/Docs"), args)
	}

	// In any other backup it keeps its name.
	one := backUp(w, `C:\Languages`).ID
	e2e.WriteFile(t, w.Drive+"/Languages/D/new", []byte("new"))
	c.Shell("rm " + w.Drive + "/Languages/C/Data/extra")
	w.OK("restore", one, `C:\Languages`, "--delete", "--yes")
	require.Equal(t, languages, contents(t, w.Drive+"/Languages"))
}

func TestCH1_OnWindowsABackupOfSeveralDrivesObeysAnAbsoluteExclude(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	second := t.TempDir()
	require.NoError(t, os.Symlink(second, w.Drive+"/../dosdevices/d:"))
	w.Restart()
	e2e.WriteFile(t, w.Drive+"/Data/Private/diary.txt", []byte("mine"))
	e2e.WriteFile(t, second+"/Data/Private/letter.txt", []byte("dear"))
	saved := c.OK("ls", backUp(w, `C:\Data`, `D:\Data`, "--exclude", `C:\Data\Private`).ID)
	require.Contains(t, saved, "letter.txt")
	require.NotContains(t, saved, "diary.txt")
}
