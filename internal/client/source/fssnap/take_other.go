//go:build !linux

package fssnap

import "errors"

// Take fails on this system.
func Take(string, bool, func(error)) (*Snapshot, error) { return nil, errors.New("that needs Linux") }
