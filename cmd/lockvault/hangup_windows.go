package main

// watchHangUps returns a check that never fails, since Windows has no hang-up.
func watchHangUps() (check func() error, stop func()) { return func() error { return nil }, func() {} }
