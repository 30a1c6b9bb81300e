package windows

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestZ11_TheWindowsClientRestoresWhatItSaved(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	for i := range 100 {
		e2e.WriteFile(t, fmt.Sprintf("%s/Data/Docs/%d/Müller.txt", w.Drive, i), e2e.RandomBytes(uint64(i), i*100))
	}
	e2e.WriteFile(t, w.Drive+"/Data/large", e2e.RandomBytes(1, 5<<20))
	e2e.WriteFile(t, w.Drive+"/Data/read-only", []byte("signed"))
	require.NoError(t, os.Chmod(w.Drive+"/Data/read-only", 0o444))
	w.OK("backup", `C:\Data`, "--source", "pc")
	restores := func(flags ...string) {
		w.OK(append([]string{"restore", "latest", `C:\Back`, "--source", "pc"}, flags...)...)
		c.Shell("cd " + w.Drive + "; diff -r Data Back")
	}
	restores()

	c.Shell("cd " + w.Drive + "/Back; rm -r Docs/3; echo edited >>large; echo new >extra")
	restores("--overwrite", "--delete", "--yes")

	// A case from Linux reaches a backup that the Windows client made.
	c.OK("case", "open", "W1", "--path", `c:\data\docs\7`)
	c.OK("case", "redact", "W1", "--yes")
	c.Fails(4, "cat", "latest", "Docs/7/Müller.txt", "--source", "pc")
}

func TestOnWindowsARollbackUndoesOnlyWhatHasChanged(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	data := w.Drive + "/Data"
	writeDocuments(t, data)
	e2e.WriteFile(t, data+"/signed", []byte("signed"))
	e2e.WriteFile(t, data+"/secret", []byte("secret"))
	e2e.WriteFile(t, data+"/Cache/kept", []byte("excluded"))
	c.Shell("cd " + data + "; chmod 444 signed; chmod 600 secret; ln Docs/1/'Müller 1.txt' linked")
	attrib := func(args ...string) string { return w.RunProgram("attrib", args...).Stdout }
	attrib("+h", `C:\Data\secret`)
	hidden, plain := attrib(`C:\Data\secret`), attrib(`C:\Data\Docs\2\Müller 2.txt`)
	require.Contains(t, hidden, "H")
	id := backUp(w, `C:\Data`, "--exclude", `C:\Data\Cache`).ID
	before := contents(t, data)
	untouched, err := os.Stat(data + "/Docs/5/Müller 5.txt")
	require.NoError(t, err)

	c.Shell("cd " + data + "; rm -rf Docs/3 secret signed linked; echo forged >signed; chmod 444 signed; echo pay >ransom.txt")
	attrib("+h", `C:\Data\Docs\2\Müller 2.txt`)
	w.OK("restore", id, `c:\data`, "--delete", "--yes")
	require.Equal(t, before, contents(t, data))
	require.Equal(t, hidden, attrib(`C:\Data\secret`))
	require.Equal(t, plain, attrib(`C:\Data\Docs\2\Müller 2.txt`))
	// Wine keeps an ACL as a mode, whose last digit is what everyone may do.
	require.Regexp(t, `^[45].[45] 1\n..0 1\n..[45] 2\n$`, c.Shell("cd "+data+"; stat -c '%a %h' signed secret linked"))
	now, err := os.Stat(data + "/Docs/5/Müller 5.txt")
	require.NoError(t, err)
	require.True(t, os.SameFile(untouched, now))

	// A redacted copy keeps the metadata of what is left.
	c.OK("case", "open", "W1", "--path", `C:\Data\Docs\7`)
	c.OK("case", "redact", "W1", "--yes")
	w.OK("restore", "latest", `C:\Back`, "--source", "pc")
	require.NoDirExists(t, w.Drive+"/Back/Docs/7")
	require.Equal(t, strings.Replace(hidden, "Data", "Back", 1), attrib(`C:\Back\secret`))
	require.Regexp(t, `^..0\n`, c.Shell("stat -c %a "+w.Drive+"/Back/secret"))
}

func TestAPathOfWindowsWorksFromEitherSystem(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	e2e.WriteFile(t, w.Drive+"/Data/Docs/Letter.txt", []byte("dear"))
	e2e.WriteFile(t, w.Drive+"/Other/file", []byte("other"))
	id := backUp(w, `C:\Data`).ID
	backUp(w, `C:\Other`)
	for system, run := range map[string]func(...string) string{"Linux": c.OK, "Windows": w.OK} {
		for _, path := range []string{`C:\Data\Docs\Letter.txt`, `c:\data\DOCS\letter.txt`, `C:/Data/Docs/Letter.txt`, `Docs\Letter.txt`} {
			require.Equal(t, "dear", run("cat", id, path), "%s: %s", system, path)
		}
		require.Contains(t, run("ls", id, `c:\Data\docs\`), "Letter.txt", system)
		require.Contains(t, run("find", `c:\data\**\*.TXT`), "Letter.txt", system)
		require.Equal(t, "dear", run("cat", "latest", "Docs/Letter.txt", "--source", "pc", "--job", `c:\data\`), system)
	}
	back := t.TempDir()
	c.OK("restore", id, back, "--path", `c:\data\docs`)
	require.FileExists(t, back+"/Docs/Letter.txt")
}

func TestOnWindowsNoNameOverwritesAnother(t *testing.T) {
	c := e2e.StartCluster(t)
	w := c.OnWindows(t)
	folder := t.TempDir()
	refused := []string{"a:b", `up\..\x`, "why?", "dot.", "space ", "NUL", "M\xfcller"}
	for _, name := range append(refused, "a", "dot", "README", "Readme", "Box/one", "box/two") {
		e2e.WriteFile(t, folder+"/"+name, []byte(name))
	}
	id := c.Backup(folder, "server").ID
	for _, flags := range [][]string{nil, {"--overwrite"}} {
		r := w.Run(append([]string{"restore", id, `C:\Back`}, flags...)...)
		require.Equal(t, 1, r.Code, r.Stderr)
		require.Len(t, regexp.MustCompile(`not restored: .*: that name is not allowed on Windows`).FindAllString(r.Stderr, -1), len(refused))
		require.Regexp(t, `(?i)not restored: readme: .* the same name`, r.Stderr)
		require.Regexp(t, `(?i)not restored: box: .* the same name`, r.Stderr)
		var files int
		for path, entry := range e2e.DescribeTree(t, w.Drive+"/Back") {
			if entry[0] == '-' {
				content, err := os.ReadFile(w.Drive + "/Back" + path)
				require.NoError(t, err)
				require.Equal(t, path[1:], string(content))
				files++
			}
		}
		require.Equal(t, 4, files)
	}
}
