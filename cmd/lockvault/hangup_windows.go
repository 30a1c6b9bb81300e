package main

// watchHangUps returns no check, since Windows has no hang-up.
func watchHangUps() func() error { return nil }
