package site

import "time"

const (
	// ElectionPatience is how long a node repeats a failing step. It outlasts an election.
	ElectionPatience = 4 * time.Second
	// CallTimeout ends work that no single caller's context can cancel, such as a batch. A dead node fails
	// a call far sooner, so this is for one that answers pings while its disk or its log hangs.
	CallTimeout = 20 * time.Second
)
