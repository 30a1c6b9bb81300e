// Package needtest finds the other programs that tests need. Only tests import it.
package needtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// strictVariable is set by .ci/run, which installs them all.
const strictVariable = "LOCKVAULT_NEEDS_ALL_PROGRAMS"

// Program returns a program's path. If it is not installed, the test is skipped, or in CI fails.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		lacks(t, name)
	}
	return path
}

// Programs is Program for several.
func Programs(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		Program(t, name)
	}
}

// PostgreSQL is Program for the folder of the server's programs, which Debian keeps out of PATH.
func PostgreSQL(t testing.TB) string {
	t.Helper()
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // it fails only for a malformed pattern
	if len(found) == 0 {
		lacks(t, "Debian's PostgreSQL")
	}
	return filepath.Dir(found[len(found)-1])
}

func lacks(t testing.TB, name string) {
	t.Helper()
	if os.Getenv(strictVariable) != "" {
		t.Fatalf("%s is not installed: add it to .ci/run", name)
	}
	t.Skipf("%s is not installed: see .ci/run", name)
}
