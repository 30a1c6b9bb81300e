package main

// endIfStalled can do nothing here: Windows does not tell whether an inherited pipe has room.
func endIfStalled() {}
