package node

import (
	"github.com/lockvault/lockvault/internal/base/trial"
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// shareCores returns a function that sets this process's threads by a map, unless the operator has.
func shareCores() func(*site.Map, *site.Node) {
	var once sync.Once
	gc, batch := 100, false
	cores := runtime.GOMAXPROCS(0)
	return func(m *site.Map, self *site.Node) {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(threadsFor(cores, m, self))
			once.Do(func() {
				go func() {
					for ; ; time.Sleep(100 * time.Millisecond) {
						threads, percent := threadsFor(cores, m, self), 100
						if trial.On("half") {
							threads /= 2
						} else if trial.On("double") {
							threads *= 2
						}
						if trial.On("gc400") {
							percent = 400
						}
						runtime.GOMAXPROCS(threads)
						if on := trial.On("batch"); on != batch {
							batch = on
							policy := map[bool]uint32{true: unix.SCHED_BATCH}[on]
							tasks, _ := os.ReadDir("/proc/self/task")
							for _, task := range tasks {
								id, _ := strconv.Atoi(task.Name())
								_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: policy}, 0)
							}
						}
						if percent != gc {
							gc = percent
							debug.SetGCPercent(gc)
						}
					}
				}()
			})
		}
	}
}

// threadsFor lets a busy node use several times its share of the host's cores. If each of many nodes had
// threads for them all, their spinning would cost more than their work. A catalog cell's nodes do most of
// that work, so they share only with each other.
func threadsFor(cores int, m *site.Map, self *site.Node) int {
	const overcommit, crowded = 4, 8
	sharing := 1
	for _, n := range m.Nodes {
		if n.Id != self.Id && n.Host() == self.Host() && (m.Cells[self.Cell].Joining || !m.Cells[n.Cell].Joining) {
			sharing++
		}
	}
	if sharing > crowded*cores {
		return 1
	}
	return min(max(overcommit*cores/sharing, 2), cores)
}
