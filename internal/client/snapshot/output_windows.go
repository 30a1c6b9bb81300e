package snapshot

import "os"

// withoutBlocking can do nothing here: Windows does not tell whether an inherited pipe has room.
func withoutBlocking(file *os.File) (wait func() bool, write func([]byte) (int, error)) {
	return nil, file.Write
}
