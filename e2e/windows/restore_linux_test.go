package windows

import (
	"fmt"
	"os"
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
