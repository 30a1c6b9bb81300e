package snapshot

import "os"

// writeWithoutWaiting cannot keep its word here: Windows does not tell whether an inherited pipe has room.
func writeWithoutWaiting(file *os.File, data []byte, allowed func() error) (int, error) {
	if err := allowed(); err != nil {
		return 0, err
	}
	return file.Write(data)
}
