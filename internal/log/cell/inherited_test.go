package cell

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestR16_AStateThatAnEarlierReleaseLeftAstrayIsReplaced(t *testing.T) {
	for _, astray := range [][]int{{}, {0}, {7}, {0, 1, 2}} {
		for _, start := range []string{"together", "late", "twice"} {
			t.Run(fmt.Sprint(astray, start), func(t *testing.T) {
				t.Parallel()
				var upgraded atomic.Bool
				tune := func(config *Config) {
					config.Fingerprint = func(r rsm.Reader) uint64 { return uint64(crc32.ChecksumIEEE(r.Get(digestKey))) }
					if !upgraded.Load() {
						config.leap = func(term uint64) uint64 { return term + 1 }
					}
					if slices.Contains(astray, int(config.Peers.Self().Id)-1) {
						config.Machines[rsm.Catalog] = withAnotherPast
					}
				}
				scenario(t, 8, tune, func(t *testing.T, c *cluster) {
					upgraded.Store(true)
					c.crash(c.hosts...)
					switch start {
					case "late":
						c.start(c.hosts[1:]...)
						c.settle()
					case "twice":
						c.start(c.hosts...)
						c.until("a life has begun", func() bool { return c.hosts[0].cell().ownStanding().Charter.GetInherited() != 0 })
						c.crash(c.hosts...)
					}
					c.start(c.hosts...)
					for _, h := range c.hosts {
						c.until("it has caught up", func() bool { return h.report().CaughtUp })
						h.cell().View(func(r rsm.Reader) { require.Nil(t, r.Get([]byte("cother"))) })
					}
					if len(astray) == 0 {
						require.Zero(t, c.restarts.Load())
					}
				})
			})
		}
	}
}

// withAnotherPast is remember, on a node that has once applied a command which its cell never had.
func withAnotherPast(store rsm.Writer, at *rsm.Entry, command []byte) ([]byte, error) {
	result, err := remember(store, at, command)
	if string(command) == "00000100" {
		_, err = remember(store, at, []byte("other"))
	}
	return result, err
}
