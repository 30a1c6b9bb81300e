package fileflags

import "errors"

var known []flag

// Get fails, since Windows has no such flags.
func Get(int) (uint32, error) { return 0, errors.ErrUnsupported }

func set(int, uint32) error { return errors.ErrUnsupported }
