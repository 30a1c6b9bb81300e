//go:build !linux

package source

func (*search) followRenames([]string) (restless []string) { return nil }
