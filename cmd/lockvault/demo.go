//go:build !client

package main

import (
	"bytes"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/tools/demo"
)

func (a *app) demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo [FOLDER]",
		Short: "Watch a real cluster keep its promises, then remove it",
		Long: `Starts a real two-site cluster on this machine, backs FOLDER up, shows deduplication and
a refused erasure, kills a site, restores from the other, compares, erases and cleans up.
It only reads FOLDER, and removes all that it made. Without FOLDER it makes sample files.`,
		Args:    cobra.MaximumNArgs(1),
		Example: "  lockvault demo\n  lockvault demo ~/Documents",
		RunE: func(command *cobra.Command, args []string) error {
			story := a.stdout
			if a.json {
				story = a.stderr
			}
			if err := demo.Run(command.Context(), strings.Join(args, ""), story, runQuietly); err != nil {
				return err
			}
			return a.print(map[string]bool{"passed": true}, func(io.Writer) {})
		},
	}
}

// runQuietly carries out another command line in this process.
func runQuietly(ctx context.Context, stdin io.Reader, args ...string) demo.Outcome {
	var stdout, stderr bytes.Buffer
	code := (&app{stdin: stdin, stdout: &stdout, stderr: &stderr}).run(ctx, args)
	return demo.Outcome{Code: code, Stdout: stdout.Bytes(), Stderr: stderr.String()}
}
