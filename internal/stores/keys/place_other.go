//go:build !linux

package keys

import "github.com/cockroachdb/pebble/v2/vfs"

// askInPlace knows only Linux's file systems. Elsewhere nodes run only for development.
func askInPlace(vfs.File) overwriting { return overwriting{} }
