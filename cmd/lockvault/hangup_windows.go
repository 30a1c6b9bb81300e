package main

import "os/exec"

// Windows has no hang-up.

func feedingJob() job                { return job{} }
func (job) outlivesHangUp(bool) bool { return true }
func shield(*exec.Cmd)               {}
func awaitSignals()                  {}
