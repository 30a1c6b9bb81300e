//go:build !linux && !windows

package fssnap

import "errors"

// Take fails on this system.
func Take(string, bool, func(error)) (*Snapshot, error) {
	return nil, errors.New("that needs Linux or Windows")
}
