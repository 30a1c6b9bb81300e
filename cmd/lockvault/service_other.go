//go:build !windows

package main

import "github.com/spf13/cobra"

func (*app) serviceCommands() []*cobra.Command { return nil }
