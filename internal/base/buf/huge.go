package buf

// pageBytes is the size of a huge page on the usual machines.
const pageBytes = 2 << 20

// Make returns an ordinary slice, in huge pages if it is large and the system gives those on
// request. One fault then does the work of 512, and a direct write reaches the disk in one piece.
func Make(size int) []byte {
	bytes := make([]byte, size)
	if size >= pageBytes/2 {
		advise(bytes)
	}
	return bytes
}
