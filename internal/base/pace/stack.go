package pace

// GrowStack gives a new goroutine the stack that a call's work takes, in one step, while there is next to nothing to copy.
// Left to itself it doubles two or three times, deep inside that work. See journal/night-on-many-cells.md.
func GrowStack() { touch(0) }

//go:noinline
func touch(i int) byte {
	var room [7 << 10]byte
	return room[i]
}
