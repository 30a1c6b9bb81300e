//go:build !linux

package restore

import "errors"

const hasDirect = false

func (handle) openDirect(string) (handle, error) { return handle{}, errors.ErrUnsupported }
func (handle) reserve(_, _ int64) error          { return errors.ErrUnsupported }
