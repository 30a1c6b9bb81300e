package main

// Windows has no hang-up.

func jobOutlivesHangUp() bool { return true }
func awaitSignals()           {}
