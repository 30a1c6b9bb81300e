package snapshot

import "io"

// writeWithoutWaiting cannot keep its word here: Windows does not tell whether an inherited pipe has room.
func writeWithoutWaiting(to io.Writer, data []byte, allowed func() error) (int, error) {
	if err := allowed(); err != nil {
		return 0, err
	}
	return to.Write(data)
}

// writeToSocket hands all of data to the kernel in one call.
func writeToSocket(conn socket, data []byte, allowed func() error) (int, error) {
	return writeWithoutWaiting(conn, data, allowed)
}
