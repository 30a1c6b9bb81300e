//go:build unix

package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/config"
	"github.com/lockvault/lockvault/internal/vault"
)

// testBadInput tries each kind of bad input on a cluster that holds a backup of a folder.
func testBadInput(c *cluster, id, folder string) {
	t := c.t
	c.waitHealthy()
	backups, nodes := c.list(), c.nodes()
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
			{"dev", "up", "--dir", c.dir, "--nodes", "64"},
			{"dev", "up", "--dir", c.dir, "--chunk-size", "2KiB"},
			{"dev", "down", "--dir", spare},
			{"dev", "kill", "--dir", c.dir, "east-99"},
			{"dev", "skew", "--dir", c.dir, "east", "later"},
			{"node", "--config", c.config},
			{"enrol", "--config", missing},
			{"init", c.config, "--out", missing},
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
			c.fails(code, args...)
			require.NoDirExists(t, missing, "after %q", args)
		}
	}

	occupied := makeTree(t, 9, 1, 10)
	before := describeTree(t, occupied)
	require.Contains(t, c.fails(1, "restore", id, occupied), "--overwrite")
	require.Equal(t, before, describeTree(t, occupied))

	testFullDestination(c, id)
	testBadConfigs(c)
	testBadMessages(c)

	require.Equal(t, nodes, c.nodes())
	require.Equal(t, backups, c.list())
	c.restores(id, folder)
	c.dev("down")
	require.Contains(t, c.fails(5, "list"), "cannot reach")
	c.fails(5, "status")
}

// testFullDestination needs Linux's /dev/full. Package restore tests a full file system.
func testFullDestination(c *cluster, id string) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer full.Close()
	var said strings.Builder
	command := c.command("cat", id, "dir0/file0")
	command.Stdout, command.Stderr = full, &said
	require.Error(c.t, command.Run())
	require.Equal(c.t, 5, command.ProcessState.ExitCode(), said.String())
	require.Equal(c.t, 1, strings.Count(said.String(), "\n"), said.String())
}

func testBadConfigs(c *cluster) {
	t, path := c.t, filepath.Join(c.t.TempDir(), "client.json")
	newUser(t, "").fails(2, "list")
	require.Contains(t, c.fails(2, "list", "--config", path), "no such file")
	good, err := os.ReadFile(c.config)
	require.NoError(t, err)
	for _, content := range [][]byte{nil, good[:len(good)/2], randomBytes(1, 1000), []byte("[]")} {
		writeFile(t, path, content)
		c.fails(2, "list", "--config", path)
	}

	// Another cluster's config, which points at this one's ports.
	foreign, err := config.NewCluster(c.handle().Secrets.Map)
	require.NoError(t, err)
	stranger, err := foreign.Client(vault.Identity{Name: "stranger", Roles: vault.AnyUser})
	require.NoError(t, err)
	require.NoError(t, stranger.Save(path))
	c.fails(8, "list", "--config", path)
}

// testBadMessages checks that a node hangs up on junk, with and without TLS around it.
func testBadMessages(c *cluster) {
	client, err := config.LoadClient(c.config)
	require.NoError(c.t, err)
	address := c.nodes()[0].Address
	oversized := []byte{1, 1, 0, 0, 0, 0, 0, 1, 0xff, 0xff, 0xff, 0xff} // the header of a call of 4 GiB
	for _, junk := range [][]byte{randomBytes(2, 100_000), oversized, []byte("GET / HTTP/1.1\r\n\r\n")} {
		for _, secure := range []bool{false, true} {
			conn, err := net.Dial("tcp", address)
			require.NoError(c.t, err)
			if secure {
				conn = tls.Client(conn, client.ClientTLS())
			}
			require.NoError(c.t, conn.SetDeadline(time.Now().Add(patience)))
			_, _ = conn.Write(junk) // the node may hang up first
			_, err = io.Copy(io.Discard, conn)
			require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
			_ = conn.Close()
		}
	}
}
