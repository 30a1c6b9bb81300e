package wire

// callStackBytes is about the stack that a call needs on its way down through TLS.
const callStackBytes = 6 << 10

// growStack makes a young goroutine's stack large enough in one step, while it has few frames to
// move. Left to itself, the stack doubles two or three times with dozens of them.
func growStack() { largeFrame(-1) }

//go:noinline
func largeFrame(at int) byte {
	if at < 0 { // before the frame is touched
		return 0
	}
	var frame [callStackBytes]byte
	frame[at] = 1
	return frame[at/2]
}
