//go:build !linux

package source

type mapping int

func (handle) mapping() mapping        { return 0 }
func (handle) cleanPages(mapping) bool { return true }
