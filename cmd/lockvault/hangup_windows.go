package main

// Windows has no hang-up.
func (a *app) watchHangUps(bool) func() error { return nil }
