package main

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"sync"

	"al.essio.dev/pkg/shellescape"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	// trustPipeVariable sets --trust-pipe. It gains a backup of a writer that cannot be run after "--". It is off,
	// since a writer that dies leaves a cut-off backup and exit 0. Turn it on when the caller checks the writer itself.
	// See journal/bugs/N2-failed-pipe-is-committed.md.
	trustPipeVariable = "LOCKVAULT_TRUST_PIPE"
	// relayBytes is the most that is read from a pipe at once.
	relayBytes = 1 << 20
)

// trustsPipes is the default of --trust-pipe.
func trustsPipes() bool {
	trusts, _ := strconv.ParseBool(os.Getenv(trustPipeVariable)) // any other text vouches for nothing
	return trusts
}

// streamInput returns the command's output if there is a command, and otherwise standard input.
func (a *app) streamInput(f *backupFlags, command []string) (client.Input, error) {
	if len(command) > 0 {
		return a.commandInput(f, command)
	}
	pipe := a.inputPipe()
	switch {
	case human.IsTerminal(a.stdin):
		return client.Input{}, vault.Errorf(vault.Invalid, "standard input is a terminal: give a command after --, or a file after <")
	case pipe == nil:
		return client.Stream(f.stdinName, a.stdin), nil
	case !f.trustPipe:
		return client.Input{}, vault.Errorf(vault.Invalid,
			"no backup was made: standard input is a pipe or a socket, which cannot tell whether its writer failed. "+
				"Have the backup run the writer: lockvault %s -- COMMAND ARG... "+
				"If you check the writer yourself, add --trust-pipe or set %s=1",
			shellescape.QuoteCommand(a.args), trustPipeVariable)
	}
	hungUp, _ := watchHangUps()
	return client.Stream(f.stdinName, relay(pipe)).Checked(hungUp), nil
}

// commandInput returns a command's output. The command inherits standard input, unless that is a pipe or a socket
// for which nobody vouches.
func (a *app) commandInput(f *backupFlags, command []string) (client.Input, error) {
	writer := exec.Command(command[0], command[1:]...) //nolint:noctx // the backup stops it
	writer.Stdin, writer.Stderr = a.stdin, a.stderr
	if a.inputPipe() != nil && !f.trustPipe {
		var err error
		if f.withheld, err = withholdPipe(); err != nil {
			return client.Input{}, err
		}
		writer.Stdin = f.withheld.standIn
	}
	hungUp, _ := watchHangUps()
	check := func() error { return cmp.Or(f.withheld.refusal(), hungUp()) }
	return client.Command(f.stdinName, writer).Checked(check), nil
}

// withheldPipe tells whether a command wanted the pipe on standard input. ssh, cron and schedulers give every job
// one, so only reading it is refused. The command gets a stand-in that holds one newline, which a read takes out.
type withheldPipe struct {
	standIn *os.File
	wasRead func() bool
}

func withholdPipe() (*withheldPipe, error) {
	standIn, feed, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	_, err = feed.WriteString("\n")
	wasRead := sync.OnceValue(func() bool {
		defer standIn.Close()
		left, _ := standIn.Read(make([]byte, 1)) // an error leaves it unproved that the newline is there
		return left == 0
	})
	return &withheldPipe{standIn, wasRead}, errors.Join(err, feed.Close())
}

// refusal returns an error if a pipe was withheld from the command, which has ended, and it read the stand-in.
func (w *withheldPipe) refusal() error {
	if w == nil || !w.wasRead() {
		return nil
	}
	return vault.Errorf(vault.Invalid,
		"no backup was made: the command reads standard input, which is a pipe or a socket and cannot tell whether "+
			"its writer failed. Have the backup run the writer too: -- bash -o pipefail -c 'WRITER | COMMAND'. "+
			"If the command needs no input, add </dev/null. If you check the writer yourself, add --trust-pipe or set %s=1",
		trustPipeVariable)
}

// inputPipe returns standard input if that is a pipe or a socket, and otherwise nil.
func (a *app) inputPipe() *os.File {
	file, ok := a.stdin.(*os.File)
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return nil
	}
	return file
}

// relay returns the pipe's bytes as a stream whose Read a failed backup can interrupt.
// An inherited pipe takes no deadline, so a silent writer would keep the command from exiting.
func relay(pipe *os.File) *io.PipeReader {
	source.WidenPipe(pipe)
	stream, feed := io.Pipe()
	go func() {
		// The wrapper hides the file's WriteTo, which would copy through a small buffer of its own.
		_, err := io.CopyBuffer(feed, struct{ io.Reader }{pipe}, make([]byte, relayBytes))
		feed.CloseWithError(err)
	}()
	return stream
}
