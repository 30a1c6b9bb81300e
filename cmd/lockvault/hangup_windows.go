package main

import "os/exec"

// watchHangUps returns a check that never fails, since Windows has no hang-up.
func watchHangUps() func() error { return func() error { return nil } }

func shieldFromHangUps(*exec.Cmd, bool) (func() error, error) { return watchHangUps(), nil }
