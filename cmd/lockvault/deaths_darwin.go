package main

// watchDeath is never called, since no writers are found on this system.
func watchDeath(process) func() bool { return nil }
