//go:build !linux

package source

func readBoundFolders() boundFolders { return nil }
