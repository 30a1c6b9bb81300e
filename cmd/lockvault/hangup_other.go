//go:build unix && !linux

package main

// awaitHandlers has no way to reach every thread here.
func awaitHandlers() {}
