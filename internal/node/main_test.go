package node_test

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(300) // sixteen nodes in one heap keep little and allocate much
	m.Run()
}
