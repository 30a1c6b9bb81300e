// Package laptop tests a machine that is away from the office.
package laptop

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	nodeHost  = "10.91.0.1"
	proxyHost = "10.78.0.1"
	proxyURL  = "http://ann:secret@" + proxyHost + ":3128"
)

// namespace is a network namespace with no way out. Commands run in the one that the test's goroutine has last entered.
type namespace struct{ *os.File }

func newNamespace(t *testing.T, u *e2e.User) namespace {
	runtime.LockOSThread() // for good: the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("this needs root and network namespaces: %v", err)
	}
	file, err := os.Open("/proc/thread-self/ns/net")
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	u.Shell("ip link set lo up")
	return namespace{file}
}

func (n namespace) enter(t *testing.T) {
	require.NoError(t, unix.Setns(int(n.Fd()), unix.CLONE_NEWNET))
}

// startOffice runs two cells at each site, and a proxy that allows one port of the nine. It returns the proxy's log.
func startOffice(t *testing.T, admin *e2e.User, made string) (proxyLog string) {
	plan, disks := "sites:\n", t.TempDir()
	for i, site := range []string{"north", "south"} {
		plan += "  " + site + ":\n"
		for host := range 2 {
			plan += fmt.Sprintf("    - host: 10.91.0.%d\n      disks:\n", 1+2*i+host)
			for disk := range 9 {
				plan += fmt.Sprintf("        - %s/%s/%d/%d\n", disks, site, host, disk)
			}
		}
	}
	e2e.WriteFile(t, disks+"/plan.yaml", []byte(plan))
	var nodes []install.Node
	admin.JSON(&nodes, "init", disks+"/plan.yaml", "--out", made)
	require.Equal(t, 1, max(nodes[0].Cell, nodes[1].Cell, nodes[len(nodes)-1].Cell), "there are two cells")

	t.Setenv("HTTPS_PROXY", "http://127.0.0.1:9") // nothing is there, and the nodes must not care
	e2e.RunNodes(t, made, nodes, "")
	t.Setenv("HTTPS_PROXY", "")
	admin.WaitHealthy()

	// Port 7402 is that of a node of cell 0 on each site's first host, and of one of cell 1 on its second.
	config := "Port 3128\nListen " + proxyHost + "\nBasicAuth ann secret\nConnectPort 7402\nLogLevel Connect\nLogFile \"" + disks + "/proxy.log\"\n"
	e2e.WriteFile(t, disks+"/proxy.conf", []byte(config))
	admin.Shell(fmt.Sprintf("tinyproxy -d -c %s/proxy.conf & until ss -ltn | grep -q %s:3128; do sleep 0.1; done", disks, proxyHost))
	return disks + "/proxy.log"
}

func TestALaptopBacksUpAndRestoresThroughAProxy(t *testing.T) {
	needtest.Programs(t, "tinyproxy", "ip", "ss", "jq")
	e2e.Binary(t) // while the modules are within reach
	for _, name := range []string{"https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"} {
		t.Setenv(name, "")
	}
	made := filepath.Join(t.TempDir(), "made")
	admin := e2e.NewUser(t, made+"/admin.json")
	away := newNamespace(t, admin)
	office := newNamespace(t, admin)
	admin.Shell(fmt.Sprintf(`ip address add %s/24 dev lo
		ip link add name office type veth peer name laptop netns /proc/%d/fd/%d
		ip address add %s/24 dev office; ip link set office up`, nodeHost, os.Getpid(), away.Fd(), proxyHost))
	proxyLog := startOffice(t, admin, made)
	open := admin.Shell(e2e.Recipe(t, "laptops.md", "joining"))
	require.Equal(t, []int{18, 18}, []int{strings.Count(open, "\n"), strings.Count(open, "cell 0 ")}, open)
	token := admin.OK("credential", "invite", "laptop")

	away.enter(t)
	laptop := e2e.NewUser(t, filepath.Join(t.TempDir(), "client.json"))
	laptop.Shell("ip address add 10.78.0.2/24 dev laptop; ip link set laptop up")
	t.Setenv("HTTPS_PROXY", proxyURL)
	enrolled := laptop.Pipe([]byte(token), "enrol", "--config", laptop.Config)
	require.Zero(t, enrolled.Code, enrolled.Stderr)
	for seed, fileBytes := range []int{1000, 8 << 20} {
		folder := e2e.MakeTree(t, uint64(seed), 6, fileBytes)
		id := laptop.Backup(folder, "laptop").ID
		laptop.Restores(id, folder, "--site", "north")
		laptop.Restores(id, folder, "--site", "south")
	}
	log, err := os.ReadFile(proxyLog)
	require.NoError(t, err)
	require.Contains(t, string(log), "CONNECT 10.91.0.")

	// The link goes away in the middle of a backup, for longer than a backup bears a failed cluster, and returns with another address.
	stream := filepath.Join(t.TempDir(), "stream")
	e2e.WriteFile(t, stream, e2e.RandomBytes(3, 96<<20))
	laptop.Shell(`set -o pipefail
		id=$( (head -c 64M; ip address flush dev laptop; (sleep 25; ip address add 10.78.0.3/24 dev laptop) >/dev/null & cat) <` + stream + ` |
			lockvault backup --stdin-name stream --source laptop --json | jq -r .id)
		lockvault cat $id stream | cmp - ` + stream)

	for _, wrong := range [][2]string{
		{"HTTPS_PROXY=", "unreachable"},
		{"NO_PROXY=10.91.0.0/24", "unreachable"},
		{"HTTPS_PROXY=" + strings.Replace(proxyURL, "secret", "stale", 1), "user and password"},
	} {
		laptop.Env = []string{wrong[0]}
		require.Contains(t, laptop.Fails(5, "list"), wrong[1])
	}
	office.enter(t)
	admin.Env = []string{"HTTPS_PROXY=http://127.0.0.1:9", "NO_PROXY=10.91.0.0/24"}
	admin.WaitHealthy()
}
