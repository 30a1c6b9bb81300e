package snapshot

import "golang.org/x/sys/unix"

// sureRoom is PIPE_BUF: what a pipe that has any room takes without a wait.
const sureRoom = 4096

// writeWhatFits fails for a named pipe or a terminal, and before Linux 6.4 for any pipe.
func writeWhatFits(fd int, data []byte) (int, error) {
	return unix.Pwritev2(fd, [][]byte{data}, -1, unix.RWF_NOWAIT)
}
