// Package knowntest marks a test as expected to fail, because it shows a bug that is still open. Only tests import it.
//
// Such a test is named TestKnownBug, an underscore and the bug's ID, and docs/known-issues.md lists it.
// A limit that has no fix is in docs/promises.md instead.
package knowntest

import "testing"

// Expect ends a test with its verdict on a promise that the bug breaks. The steps before it must succeed as in any test.
// A promise that is kept fails nothing, since some bugs are races, but CI prints it: if the bug is fixed, assert the promise instead.
func Expect(t *testing.T, kept bool, promise string) {
	t.Helper()
	if !kept {
		t.Skip("expected failure:", promise)
	}
	t.Log("UNEXPECTED PASS:", promise)
}
