// Package daemon starts every program that runs until it is stopped: the node, the agent, the endpoint and the dashboard.
// Once Start has returned, neither the reader of the log nor a lost terminal can end the process or hold it up.
package daemon

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"os/user"
	"runtime"
	"syscall"
)

// Start prepares the process, and returns its log, which goes to stderr. The log is also slog's default, and is the
// standard error to give to child commands. Flush it before the process ends.
func Start(stderr io.Writer) *Log {
	OutliveReaders()
	log := newLog(stderr)
	slog.SetDefault(log.Logger)
	findHome()
	return log
}

// OutliveReaders keeps a closed pipe or a lost terminal from ending the process.
func OutliveReaders() {
	// Unlike signal.Ignore, this is not inherited by child commands.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
}

// findHome sets HOME from the account, where a service manager has left it out. A dump looks there for its login,
// and "~" in a pattern stands for it.
func findHome() {
	if runtime.GOOS == "windows" || os.Getenv("HOME") != "" {
		return
	}
	if account, err := user.Current(); err == nil { // in a container, the user may have no account
		_ = os.Setenv("HOME", account.HomeDir) // it fails only for a malformed name
	}
}
