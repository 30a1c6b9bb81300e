package needtest

import (
	"os"
	"testing"

	"golang.org/x/sys/windows"
)

// RealWindows skips a test under Wine, which is not NTFS, and for a user who is no administrator.
func RealWindows(t testing.TB) {
	t.Helper()
	if windows.NewLazySystemDLL("ntdll.dll").NewProc("wine_get_version").Find() == nil {
		t.Skip("it needs Windows itself")
	}
	if !windows.GetCurrentProcessToken().IsElevated() {
		t.Skip("it needs an administrator")
	}
}

// TempDir is t.TempDir, but a folder that cannot be removed fails no test: os.RemoveAll does not work under Wine 8.
func TempDir(t testing.TB) string {
	t.Helper()
	folder, err := os.MkdirTemp("", "test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	return folder
}
