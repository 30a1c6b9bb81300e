package main

// watchHangUps returns a check that never fails, since Windows has no hang-up.
func watchHangUps() func() error { return func() error { return nil } }
