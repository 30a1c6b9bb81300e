//go:build unix

package operate

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// testBadInput tries each kind of bad input on a cluster that holds a backup of a folder.
func testBadInput(c *e2e.Cluster, id, folder string) {
	t := c.T
	c.WaitHealthy()
	backups, nodes := c.List(), c.Nodes()
	spare := t.TempDir()
	missing := filepath.Join(spare, "missing")
	otherID := strings.Repeat("0", 8) + id[8:]

	for code, commands := range map[int][][]string{
		2: {
			{"backup", folder},
			{"backup", folder, "--source", "x", "--keep", "soon"},
			{"backup", folder, "--source", "x", "--lock", "-1d"},
			{"lock", id, "--for", "99999999999999999999y"},
			{"status", "--wait-healthy", "5"},
			{"list", "--site", "north"},
			{"dev", "up"},
			{"dev", "up", "--dir", missing, "--chunk-size", "3KiB"},
			{"dev", "up", "--dir", missing, "--chunk-size", "big"},
			{"dev", "up", "--dir", missing, "--nodes", "17"},
			{"dev", "up", "--dir", missing, "--nodes", "6"},
			{"dev", "up", "--dir", missing, "--nodes", "0"},
			{"dev", "up", "--dir", c.Dir, "--nodes", "64"},
			{"dev", "up", "--dir", c.Dir, "--chunk-size", "2KiB"},
			{"dev", "down", "--dir", spare},
			{"dev", "kill", "--dir", c.Dir, "east-99"},
			{"dev", "skew", "--dir", c.Dir, "east", "later"},
			{"node", "--config", c.Config},
			{"enrol", "--config", missing},
			{"init", c.Config, "--out", missing},
		},
		4: {
			{"backup", missing, "--source", "x"},
			{"restore", otherID, missing},
			{"restore", "not-an-id", missing},
			{"restore", id, missing, "--path", "no/such/file"},
			{"erase", otherID, "--yes"},
			{"lock", otherID, "--for", "1d"},
		},
	} {
		for _, args := range commands {
			c.Fails(code, args...)
			require.NoDirExists(t, missing, "after %q", args)
		}
	}

	occupied := e2e.MakeTree(t, 9, 1, 10)
	before := e2e.DescribeTree(t, occupied)
	require.Contains(t, c.Fails(1, "restore", id, occupied), "--overwrite")
	require.Equal(t, before, e2e.DescribeTree(t, occupied))

	testFullDestination(c, id)
	testBadConfigs(c)
	testBadMessages(c)

	require.Equal(t, nodes, c.Nodes())
	require.Equal(t, backups, c.List())
	c.Restores(id, folder)
	c.Dev("down")
	require.Contains(t, c.Fails(5, "list"), "cannot reach")
	c.Fails(5, "status")
}

// testFullDestination needs Linux's /dev/full. Package restore tests a full file system.
func testFullDestination(c *e2e.Cluster, id string) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer full.Close()
	var said strings.Builder
	command := c.Command("cat", id, "dir0/file0")
	command.Stdout, command.Stderr = full, &said
	require.Error(c.T, command.Run())
	require.Equal(c.T, 5, command.ProcessState.ExitCode(), said.String())
	require.Equal(c.T, 1, strings.Count(said.String(), "\n"), said.String())
}

func testBadConfigs(c *e2e.Cluster) {
	t, path := c.T, filepath.Join(c.T.TempDir(), "client.json")
	e2e.NewUser(t, "").Fails(2, "list")
	require.Contains(t, c.Fails(2, "list", "--config", path), "no such file")
	good, err := os.ReadFile(c.Config)
	require.NoError(t, err)
	for _, content := range [][]byte{nil, good[:len(good)/2], e2e.RandomBytes(1, 1000), []byte("[]")} {
		e2e.WriteFile(t, path, content)
		c.Fails(2, "list", "--config", path)
	}

	// Another cluster's config, which points at this one's ports.
	foreign, err := config.NewCluster(c.Handle().Secrets.Map)
	require.NoError(t, err)
	stranger, err := foreign.Client(vault.Identity{Name: "stranger", Roles: vault.AnyUser})
	require.NoError(t, err)
	require.NoError(t, stranger.Save(path))
	c.Fails(8, "list", "--config", path)
}

// testBadMessages checks that a node hangs up on junk, with and without TLS around it.
func testBadMessages(c *e2e.Cluster) {
	client, err := config.LoadClient(c.Config)
	require.NoError(c.T, err)
	address := c.Nodes()[0].Address
	oversized := []byte{1, 1, 0, 0, 0, 0, 0, 1, 0xff, 0xff, 0xff, 0xff} // the header of a call of 4 GiB
	for _, junk := range [][]byte{e2e.RandomBytes(2, 100_000), oversized, []byte("GET / HTTP/1.1\r\n\r\n")} {
		for _, secure := range []bool{false, true} {
			conn, err := net.Dial("tcp", address)
			require.NoError(c.T, err)
			if secure {
				conn = tls.Client(conn, client.ClientTLS())
			}
			require.NoError(c.T, conn.SetDeadline(time.Now().Add(e2e.Patience)))
			_, _ = conn.Write(junk) // the node may hang up first
			_, err = io.Copy(io.Discard, conn)
			require.NotErrorIs(c.T, err, os.ErrDeadlineExceeded)
			_ = conn.Close()
		}
	}
}
