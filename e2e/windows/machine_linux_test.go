package windows

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// build runs "go build" or "go test -c" for Windows, and returns the program.
func build(t *testing.T, pkg string, verb ...string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "program.exe")
	compile := exec.Command("go", append(verb, "-buildvcs=false", "-o", program, pkg)...)
	compile.Env = append(os.Environ(), "GOOS=windows", "GOARCH=amd64")
	output, err := compile.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

// hold has another program keep a file open, "alone" or "shared".
func hold(t *testing.T, w *e2e.Windows, path, how string) (release func()) {
	holder := w.Command(build(t, "./testdata/hold", "build"), path, how)
	input, err := holder.StdinPipe()
	require.NoError(t, err)
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return func() {
		require.NoError(t, input.Close())
		require.NoError(t, holder.Wait())
	}
}

// A round takes files by their paths, so a night's share of these is the same in every run.
const documents, documentBytes = 300, 10_000

func writeDocuments(t *testing.T, folder string) {
	for i := range documents {
		e2e.WriteFile(t, fmt.Sprintf("%s/Docs/%d/Müller %d.txt", folder, i%10, i), e2e.RandomBytes(uint64(i), documentBytes))
	}
}

var modeAndFinestTime = regexp.MustCompile(`^(.)\S+ (\d+)\d\d `)

// contents is DescribeTree without modes, and with times in the 100 ns of Windows.
func contents(t *testing.T, folder string) map[string]string {
	entries := e2e.DescribeTree(t, folder)
	for path, entry := range entries {
		entries[path] = modeAndFinestTime.ReplaceAllString(entry, "$1 $2 ")
	}
	return entries
}

// The tests that only Windows builds skip what Wine lacks.
func TestThePackagesOwnTestsPassUnderWine(t *testing.T) {
	w := e2e.NewUser(t, os.DevNull).OnWindows(t)
	for _, pkg := range []string{"base/winfile", "client/source/fssnap", "client/source", "client/restore"} {
		r := w.RunProgram(build(t, "../../internal/"+pkg, "test", "-c"), "-test.v", "-test.run", "^TestOnWindows")
		require.Zero(t, r.Code, "%s: %s%s", pkg, r.Stdout, r.Stderr)
		require.True(t, strings.Contains(r.Stdout, "--- PASS"), "%s: %s", pkg, r.Stdout)
		t.Log(r.Stdout)
	}
}
