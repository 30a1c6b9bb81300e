package wire

// ForgetDials makes the process one that has reached no node yet.
func ForgetDials() {
	slowestDial.Store(0)
	lastReached.Clear()
}
