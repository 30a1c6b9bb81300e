//go:build unix

package wire_test

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// connector starts a server, and returns a way to open connections to it.
func connector(b *testing.B) (connect func() (to wire.Caller, hangUp func())) {
	c := newCluster(b, wire.TCP{})
	s, config := c.serve("127.0.0.1:0", 1), c.poolConfig(source)
	config.Patience = time.Minute
	return func() (wire.Caller, func()) {
		pool := wire.NewPool(config)
		return pool.At(s.address, 1), pool.Close
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure also reports the CPU time of both ends, which other work on the machine disturbs less.
func measure(b *testing.B, parallelism int, operation func()) {
	b.ReportAllocs()
	b.SetParallelism(parallelism)
	b.ResetTimer()
	began := cpuTime()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			operation()
		}
	})
	b.ReportMetric(float64((cpuTime()-began).Nanoseconds())/1e3/float64(b.N), "cpu-µs/op")
}

func benchCall(b *testing.B, method wire.Method[blob, blob], to wire.Caller, in *blob) {
	_, err := method.Call(b.Context(), to, in)
	assert.NoError(b, err)
}

func BenchmarkConnectAndFiveCalls(b *testing.B) {
	connect := connector(b)
	in := &blob{make([]byte, 200)}
	measure(b, 8, func() {
		to, hangUp := connect()
		defer hangUp()
		for range 5 {
			benchCall(b, echo, to, in)
		}
	})
}

func benchWarm(b *testing.B, method wire.Method[blob, blob], size, parallelism int) {
	connect := connector(b)
	to, hangUp := connect()
	defer hangUp()
	in := &blob{make([]byte, size)}
	benchCall(b, method, to, in)
	b.SetBytes(int64(size))
	measure(b, parallelism, func() { benchCall(b, method, to, in) })
}

func BenchmarkSmallCalls(b *testing.B) { benchWarm(b, echo, 200, 16) }
func BenchmarkBulk(b *testing.B)       { benchWarm(b, sink, 4<<20, 2) }

func BenchmarkIdleConnection(b *testing.B) {
	held := func() float64 {
		runtime.GC()
		runtime.GC() // empties the pools
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	connect := connector(b)
	const connections = 1000
	before := held()
	for range connections {
		to, hangUp := connect()
		defer hangUp()
		benchCall(b, echo, to, &blob{make([]byte, 200)})
	}
	time.Sleep(3 * time.Second)
	b.ReportMetric((held()-before)/connections/1024, "KiB/connection")
}
