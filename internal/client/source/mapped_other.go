//go:build !linux

package source

type mapping int

const inMemory mapping = 1

func (handle) mapping() mapping   { return 0 }
func (handle) cleanPages(mapping) {}
