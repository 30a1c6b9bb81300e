package service

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/windows/svc"

	"github.com/lockvault/lockvault/internal/client/source/fssnap"
)

// maxLogBytes bounds the log, and the one before it.
const maxLogBytes = 10 << 20

// Run is the service's main function. The agent's context ends when Windows asks it to stop, and it returns an exit code.
func Run(home Home, agent func(ctx context.Context, log io.Writer) int) error {
	return svc.Run(Name, handler{&logFile{path: home.Log}, agent})
}

type handler struct {
	log   io.Writer
	agent func(context.Context, io.Writer) int
}

func (h handler) Execute(_ []string, requests <-chan svc.ChangeRequest, status chan<- svc.Status) (bool, uint32) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	status <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop | svc.AcceptShutdown}
	ended := make(chan int, 1)
	go func() {
		if err := fssnap.Sweep(); err != nil {
			fmt.Fprintln(h.log, "the shadow copy of an earlier backup could not be removed:", err)
		}
		ended <- h.agent(ctx, h.log)
	}()
	for {
		select {
		case code := <-ended:
			if ctx.Err() == nil {
				os.Exit(max(code, 1)) //nolint:gocritic // Windows restarts only a service that ends without a word
			}
			return false, 0
		case request := <-requests:
			switch request.Cmd {
			case svc.Interrogate:
				status <- request.CurrentStatus
			case svc.Stop, svc.Shutdown:
				status <- svc.Status{State: svc.StopPending, WaitHint: uint32(patience.Milliseconds())}
				cancel()
			}
		}
	}
}

// logFile takes the place of the event log, which every user can read: the agent's notes name files.
type logFile struct {
	mu   sync.Mutex
	path string
}

func (l *logFile) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if info, err := os.Stat(l.path); err == nil && info.Size() >= maxLogBytes {
		_ = os.Rename(l.path, l.path+".old") // while somebody reads it, it grows on
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Write(line)
}
