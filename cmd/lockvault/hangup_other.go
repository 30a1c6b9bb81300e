//go:build unix && !linux

package main

import "time"

// awaitHandlers has no way to reach every thread here, so it gives one that lost its core the time to get it back.
func awaitHandlers() { time.Sleep(time.Second) }
