//go:build unix

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/operator/install"
)

// FreePorts returns the first of a run of free ports, below those of development clusters. No other test gets them until
// this one ends, even while nothing listens on them: it holds the port before the run.
func FreePorts(t testing.TB, count int) int {
	const firstPort, blockPorts, blocks = 10000, 40, 50
	require.Less(t, count, blockPorts)
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }
	for _, block := range rand.Perm(blocks) {
		guard := firstPort + block*blockPorts
		held, err := listen(guard)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = held.Close() })
		free := true
		for port := guard + 1; port <= guard+count && free; port++ {
			listener, err := listen(port)
			free = err == nil && listener.Close() == nil
		}
		if free {
			return guard + 1
		}
	}
	t.Fatalf("there is no run of %d free ports", count)
	return 0
}

// RunNodes runs a site's nodes as a service manager would, until kill is called or the tests end.
func RunNodes(t *testing.T, dir string, nodes []install.Node, site string) (kill func()) {
	var stops []func()
	for _, n := range nodes {
		if !strings.HasPrefix(n.Name, site) {
			continue
		}
		keeper := exec.Command("sh", "-c", `"$@" & read -r _; kill -9 $! 2>/dev/null; wait`, "sh", Binary(t), "node", "--config", filepath.Join(dir, n.Config))
		keeper.Env = append(os.Environ(), "GOMAXPROCS=2")
		var log strings.Builder
		keeper.Stderr = &log
		lifeline, err := keeper.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, keeper.Start())
		stops = append(stops, func() {
			_, _ = lifeline.Close(), keeper.Wait()
			assert.NotRegexp(t, crashReport, log.String())
			checkLog(t, log.String())
		})
	}
	kill = sync.OnceFunc(func() {
		for _, stop := range stops {
			stop()
		}
	})
	t.Cleanup(kill)
	return kill
}

// LoopbackPlan describes the sites north and south, each of eight folders under disks.
func LoopbackPlan(port int, disks string) string {
	plan := fmt.Sprintf("port: %d\nsites:\n", port)
	for _, site := range []string{"north", "south"} {
		plan += "  " + site + ":\n    - host: 127.0.0.1\n      disks:\n"
		for disk := range 8 {
			plan += fmt.Sprintf("        - %s/%s/%d\n", disks, site, disk)
		}
	}
	return plan
}

// checkLog wants structured lines, with no file's name and nothing as long as a key in hex, base64 or decimal.
func checkLog(t *testing.T, log string) {
	for line := range strings.Lines(log) {
		if line != "Killed\n" { // the shell's word
			assert.Regexp(t, `^time=\S+ level=[A-Z]+ msg=`, line)
		}
		assert.NotRegexp(t, PrivateName+`|[0-9A-Za-z+]{43}|(\d{1,3} ){31}`, line)
	}
}

// PrivateName is a file's name that no log may hold.
const PrivateName = "patient-4471"
