// Command lockvault is the client, the node and the operator's tool in one binary.
//
// Results go to standard output; progress, notes and errors go to standard error.
// The exit code follows from the error's vault.Kind alone.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/lockvault/lockvault/internal/base/daemon"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop; a second one ends the process at once.
	context.AfterFunc(ctx, func() { stop(); endIfStalled() })
	a := &app{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr, ownsProcess: true}
	os.Exit(a.run(ctx, os.Args[1:]))
}

// run carries out one command line and returns its exit code.
func (a *app) run(ctx context.Context, args []string) int {
	defer func() { a.log.Flush() }()
	a.args = args
	root := a.rootCommand()
	root.SetArgs(args)
	command, err := root.ExecuteContextC(ctx)
	if a.client != nil {
		// Some machines have a file that no backup can read.
		if err == nil || vault.KindOf(err) == vault.Incomplete {
			a.renewIfDue(ctx)
		}
		defer a.client.Close()
	}
	switch {
	case err == nil:
		return 0
	case !a.started:
		err = vault.Errorf(vault.Invalid, "%v (see %s --help)", err, command.CommandPath())
	case ctx.Err() != nil && vault.KindOf(err) != vault.Unknown && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))):
		plainly := strings.NewReplacer(ctx.Err().Error(), "interrupted", context.Cause(ctx).Error(), "interrupted")
		err = errors.New(plainly.Replace(err.Error()))
	}
	a.note("%v", err)
	if a.advise != nil {
		a.advise(ctx, err)
	}
	return exitCode(err)
}

// startDaemon is how each command that runs until it is stopped begins. Its notes then go to the log too.
func (a *app) startDaemon() {
	a.log = daemon.Start(a.stderr)
	a.stderr = a.log
}

// exitOneSite is the only exit code that is not its kind's number.
const exitOneSite = 9

func exitCode(err error) int {
	switch kind := vault.KindOf(err); {
	case kind == vault.Full || kind == vault.Busy || kind == vault.Failed && errors.Is(err, syscall.ENOSPC):
		return int(vault.Unavailable)
	case kind == vault.OneSite:
		return exitOneSite
	case kind > vault.Denied:
		return int(vault.Failed)
	default:
		return int(kind)
	}
}

// tookEffect reports whether a change was made, at one site at least, so that its result is printed.
func tookEffect(err error) bool { return err == nil || vault.KindOf(err) == vault.OneSite }
