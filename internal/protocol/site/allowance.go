package site

import "time"

const (
	// LagAfter is when a small call or write lags. It is short of TCP's least wait before it sends a lost packet again.
	LagAfter = 150 * time.Millisecond
	// slowFactor times as long as its fellows is what makes a node slow.
	slowFactor = 4
)

// Allowance is how long a node may take over what usually takes its fellows that long, given that it
// may wait late for a processor. Where the usual time lags too, all are slow, and the node with the
// most work has the longest queue: that alone can be several times the usual wait.
func Allowance(usual, late time.Duration) time.Duration {
	if usual > LagAfter {
		usual *= slowFactor
	}
	return LagAfter + slowFactor*max(usual, late)
}
