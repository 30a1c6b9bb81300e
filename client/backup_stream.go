package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/disk"
	"github.com/lockvault/lockvault/internal/client/source"
)

var (
	errStreamChanged = errors.New("the file that was given as input changed while it was read: " +
		"try again once it is whole, or name it as a PATH to save it even so")
	errStdinChanged = errors.New("the file on the command's standard input changed while the command ran: " +
		"try again once it is whole, or add </dev/null if the command needs no input")
)

func (in Input) openStream(ctx context.Context, job *backup.Job) {
	if pipe, ok := in.stream.(syscall.Conn); ok {
		source.WidenPipe(pipe)
	}
	var held func() bool
	job.StreamName, job.Paths = in.name, []string{in.name}
	job.CheckStream = func() error { return in.checkEnd(held, errStreamChanged) }
	job.Stream = func() (stream io.Reader, err error) {
		file, isFile := in.stream.(*os.File)
		if !isFile {
			return in.stream, nil
		}
		stream, held, err = disk.Watch(ctx, file)
		return stream, err
	}
}

func (in Input) openCommand(ctx context.Context, job *backup.Job) (done func()) {
	var held func() bool
	var running *source.Command
	var own *os.File
	job.StreamName, job.Paths = in.name, []string{in.name}
	job.CheckStream = func() error { return in.checkEnd(held, errStdinChanged) }
	job.Stream = func() (_ io.Reader, err error) {
		if file, isFile := in.command.Stdin.(*os.File); isFile {
			own = disk.OpenAgain(file)
			if held, err = disk.WatchForOther(ctx, cmp.Or(own, file)); err != nil {
				return nil, err
			}
		}
		running, err = source.StartCommand(in.command)
		return running, err
	}
	return func() {
		if running != nil {
			running.Close()
		}
		_ = own.Close() // it was only read, or is nil
	}
}

// checkEnd follows the last byte. held is nil if no file is watched.
func (in Input) checkEnd(held func() bool, changed error) error {
	if held != nil && !held() {
		return changed
	}
	if in.check != nil {
		return in.check()
	}
	return nil
}
