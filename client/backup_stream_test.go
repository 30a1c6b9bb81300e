//go:build unix

package client_test

import (
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestI6a_AFileThatIsCutShortUnderAStreamCommitsNothing(t *testing.T) {
	c, err := client.Open(configPath(), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	dump, err := os.Create(t.TempDir() + "/dump")
	require.NoError(t, err)
	defer dump.Close()
	require.NoError(t, dump.Truncate(4<<30)) // more than a backup reads ahead
	cut := sync.OnceFunc(func() { assert.NoError(t, dump.Truncate(1)) })
	_, err = c.Backup(t.Context(), client.Stream("dump", dump), client.BackupOptions{Source: "cut", Progress: func(uint64) { cut() }})
	require.ErrorContains(t, err, "changed while it was read")
	require.Equal(t, client.Failed, client.KindOf(err))
}

// A command starts only after the first reading of its input, and so before any byte is saved.
func TestF147_ReadingThatSavesNothingIsNoStall(t *testing.T) {
	c, err := client.Open(configPath(), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	dump, err := os.Open(folderWith("dump", "rows") + "/dump")
	require.NoError(t, err)
	defer dump.Close()
	filter := exec.CommandContext(t.Context(), "cat", "-", dump.Name()+".alive")
	filter.Stdin = dump
	alive := func(uint64) { assert.NoError(t, os.WriteFile(dump.Name()+".alive", nil, 0o600)) }
	_, err = c.Backup(t.Context(), client.Command("dump", filter), client.BackupOptions{Source: "filtered", Progress: alive})
	require.NoError(t, err)
}

func TestF150_ACheckCanFailAnyInput(t *testing.T) {
	c, err := client.Open(configPath(), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	folder := folderWith("disk", "rows")
	for _, input := range []client.Input{client.Paths(folder), client.Image("disk", folder+"/disk")} {
		_, err = c.Backup(t.Context(), input.Checked(func() error { return os.ErrClosed }), client.BackupOptions{Source: "checked"})
		require.ErrorContains(t, err, os.ErrClosed.Error())
	}
}
