package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/nbd"
)

func (a *app) nbdCommand() *cobra.Command {
	var options client.ReadOptions
	command := &cobra.Command{
		Use:   "nbd ID FILE --socket PATH",
		Short: "Serve one file of a backup read-only over NBD, until interrupted",
		Example: `  lockvault nbd latest disk.img --source pacs-vm --socket /run/pacs.sock &
  qemu-img info 'nbd+unix:///?socket=/run/pacs.sock'`,
		Args: cobra.ExactArgs(2),
	}
	source := sourceFlag(command)
	a.readFlags(command, &options)
	socket := command.Flags().String("socket", "", "listen on a Unix socket at this `PATH`, which only you can use")
	command.RunE = func(command *cobra.Command, args []string) error {
		if *socket == "" || (*socket)[0] == '@' { // Linux lets every user connect to a name with @
			return vault.Errorf(vault.Invalid, "give --socket the path of a file to make")
		}
		ctx, stop := untilHangUp(command.Context())
		defer stop()
		source.paths = args[1:]
		c, id, err := a.chosenBackup(ctx, args[0], *source)
		if err != nil {
			return err
		}
		go c.FollowNodes(ctx)
		options.Opened = a.noteEachBackupOnce(ctx, c)
		backup := c.OpenFS(ctx, id, options)
		defer backup.Close()
		file, err := backup.OpenFile(args[1])
		if err != nil {
			return err
		}
		listener, err := listenOn(*socket)
		if err != nil {
			return err
		}
		a.serving("socket", *socket, "serving NBD on %s until it is interrupted")
		server := nbd.Server{Name: args[1], Export: file, Failed: a.noteFailures()}
		server.Output = func(conn net.Conn) (io.WriteCloser, error) { return leasedOutput(backup, conn) }
		return server.Serve(ctx, listener)
	}
	return command
}

// leasedOutput leaves no reply waiting for a slow client while an erasure is acknowledged.
// A reply that has begun can no longer carry an error, so it waits out an outage.
func leasedOutput(backup *client.BackupFS, conn net.Conn) (io.WriteCloser, error) {
	file, err := conn.(*net.UnixConn).File()
	if err != nil {
		return nil, err
	}
	return struct {
		io.Writer
		io.Closer
	}{backup.PatientOutput(file), file}, nil
}

// mostSocketPath is the shortest limit among the systems.
const mostSocketPath = 103

// listenOn replaces only a socket that a killed server left behind.
func listenOn(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		conn, err := net.Dial("unix", path)
		if err == nil {
			_ = conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path) // or listening fails
		}
	}
	listener, err := listenPrivately(path)
	if err != nil && len(path) > mostSocketPath {
		return nil, fmt.Errorf("%w (a socket's path can have about %d bytes)", err, mostSocketPath)
	}
	return listener, err
}
