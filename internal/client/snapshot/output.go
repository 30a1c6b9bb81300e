package snapshot

import (
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"

	"golang.org/x/term"
)

// Output returns a writer that passes bytes on to w only while a lease runs. If w is a pipe, a socket or a terminal,
// it waits for room first and checks the lease afterwards, so no write is left waiting while an erasure is acknowledged.
func (s *Snapshot) Output(w io.Writer) io.Writer { return NewOutput(w, s.EnsureLease) }

// NewOutput is Output with any check of the lease.
func NewOutput(w io.Writer, ensureLease func() error) io.Writer {
	out := &output{ensureLease: ensureLease, to: w}
	if file, ok := w.(*os.File); ok && waitsForReader(file) {
		out.file = file
	}
	return out
}

// waitsForReader is false for disks and tapes, which take each write as it comes.
func waitsForReader(file *os.File) (waits bool) {
	info, err := file.Stat()
	if err != nil || info.Mode()&fs.ModeCharDevice == 0 {
		return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
	}
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { waits = term.IsTerminal(int(fd)) }) // a closed file says so when it is written to
	}
	return waits
}

// socket is a connection with nothing between it and the kernel.
type socket interface {
	net.Conn
	syscall.Conn
}

type output struct {
	ensureLease func() error
	to          io.Writer
	file        *os.File // the same, if a write to it may wait for a reader
}

func (o *output) Write(data []byte) (int, error) {
	if o.file != nil {
		return writeWithoutWaiting(o.file, data, o.ensureLease)
	}
	if conn, ok := o.to.(socket); ok {
		return writeToSocket(conn, data, o.ensureLease)
	}
	if err := o.ensureLease(); err != nil {
		return 0, err
	}
	return o.to.Write(data)
}
