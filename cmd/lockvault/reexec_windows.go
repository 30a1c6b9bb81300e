package main

import "errors"

func startAgain() error { return errors.New("start the node again") }
