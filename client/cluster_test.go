//go:build unix

package client_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// scratch holds the examples' cluster, cache and folders.
var scratch string

func TestMain(m *testing.M) {
	var err error
	scratch, err = os.MkdirTemp("", "lockvault-examples-")
	check(err)
	check(os.Setenv("XDG_CACHE_HOME", scratch))
	// Examples run on this goroutine, so the cluster is stopped even if one panics.
	defer func() {
		if cluster, err := dev.Open(filepath.Join(scratch, "cluster")); err == nil {
			check(cluster.Destroy(context.Background()))
		}
		check(os.RemoveAll(scratch))
	}()
	m.Run()
}

var environment = os.Environ() // before TestMain moves the caches, Go's own among them

// configPath starts a development cluster when it is first called.
var configPath = sync.OnceValue(func() string {
	program, dir := filepath.Join(scratch, "lockvault"), filepath.Join(scratch, "cluster")
	for _, line := range [][]string{
		{"go", "build", "-buildvcs=false", "-ldflags=-w", "-o", program, "../cmd/lockvault"},
		{program, "dev", "up", "--dir", dir},
	} {
		command := exec.Command(line[0], line[1:]...)
		command.Env = environment
		if output, err := command.CombinedOutput(); err != nil {
			check(fmt.Errorf("%q: %w: %s", line, err, output))
		}
	}
	return filepath.Join(dir, "client.json")
})

func folderWith(name, content string) string {
	folder, err := os.MkdirTemp(scratch, "folder-")
	check(err)
	check(os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600))
	return folder
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func BenchmarkNew(b *testing.B) {
	config, err := client.LoadConfig(configPath())
	check(err)
	b.ReportAllocs()
	for b.Loop() {
		c, err := client.New(config, client.Options{Cache: client.NoCache{}})
		check(err)
		c.Close()
	}
}
