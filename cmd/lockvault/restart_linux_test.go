package main

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASignalJustBeforeARestartStopsTheNode(t *testing.T) {
	const inside = "LOCKVAULT_TEST_RESTART"
	for _, stop := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		t.Run(stop.String(), func(t *testing.T) {
			if os.Getenv(inside) != "" {
				ctx, cancel := signal.NotifyContext(t.Context(), stop)
				defer cancel()
				require.NoError(t, restart(ctx, func() error {
					require.NoError(t, syscall.Kill(os.Getpid(), stop))
					<-ctx.Done()
					return syscall.Exec("/bin/sh", []string{"sh", "-c", "echo started again"}, nil)
				}))
				return
			}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), inside+"=1")
			printed, err := child.CombinedOutput()
			require.Error(t, err, "%s", printed)
			require.Equal(t, stop, child.ProcessState.Sys().(syscall.WaitStatus).Signal(), "%s", printed)
		})
	}
}
