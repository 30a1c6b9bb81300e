package snapshot

import "errors"

// sureRoom is PIPE_BUF: what a pipe that has any room takes without a wait.
const sureRoom = 512

func impatientWriter(int) (write func([]byte) (int, error), release func()) {
	return func([]byte) (int, error) { return 0, errors.ErrUnsupported }, func() {}
}
