//go:build !linux

package restore

// writers cannot tell which files are open for writing.
type writers struct{}

func (*writers) has(handle, string) bool { return false }
