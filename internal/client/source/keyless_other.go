//go:build !linux

package source

// LacksKey is false on this system.
func LacksKey(int, []string) bool { return false }

func (h handle) plainNames() ([]string, error) { return h.names() }
