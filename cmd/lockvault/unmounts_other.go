//go:build !linux

package main

import "github.com/spf13/cobra"

func (*app) systemCommands() []*cobra.Command { return nil }
