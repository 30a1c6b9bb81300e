//go:build !windows

package source

// KeepToOlderFormat does nothing: format level 4 has added nothing to this system's entries.
func (*Review) KeepToOlderFormat() {}

// Fit does nothing either.
func (*Review) Fit(*Node) {}
