package dev

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Ports lie below the range that any system draws outgoing ports from, so no
// connection takes one while its node is down.
const (
	firstPort  = 12000
	lastPort   = 32000
	blockPorts = 16
	portBlocks = (lastPort - firstPort) / blockPorts
)

// registryDir holds a link for each block of ports, to the cluster that has it, up
// or down. Ports belong to the machine, so the path does not follow $TMPDIR.
func registryDir() string { return fmt.Sprint("/tmp/lockvault-ports-", os.Getuid()) }

// withRegistry frees the blocks of removed clusters, and of this one unless it exists, then runs do.
func (c *Cluster) withRegistry(ctx context.Context, do func(registry string) error) error {
	registry := registryDir()
	if err := os.MkdirAll(registry, 0o700); err != nil {
		return fmt.Errorf("reserve ports: %w", err)
	}
	return locked(ctx, filepath.Join(registry, lockFile), func() error {
		entries, err := os.ReadDir(registry)
		if err != nil {
			return fmt.Errorf("reserve ports: %w", err)
		}
		for _, entry := range entries {
			link := filepath.Join(registry, entry.Name())
			if owner, err := os.Readlink(link); err == nil && (owner == c.Dir && !c.exists() || missing(filepath.Join(owner, lockFile))) {
				_ = os.Remove(link) // at worst, the block stays taken
			}
		}
		return do(registry)
	})
}

func (c *Cluster) reservePorts(ctx context.Context, count int) (addresses []string, err error) {
	err = c.withRegistry(ctx, func(registry string) error {
		// A random order keeps apart the clusters of users who do not share a registry.
		for _, block := range rand.Perm(portBlocks) {
			first := firstPort + block*blockPorts
			if os.Symlink(c.Dir, filepath.Join(registry, strconv.Itoa(first))) != nil {
				continue
			}
			for port := first; port < first+blockPorts; port++ {
				if address := fmt.Sprint("127.0.0.1:", port); checkFree(ctx, address) == nil {
					if addresses = append(addresses, address); len(addresses) == count {
						return nil
					}
				}
			}
		}
		return vault.Errorf(vault.Unavailable, "found only %d free ports from %d to %d for %d nodes: see %s",
			len(addresses), firstPort, lastPort, count, registry)
	})
	return addresses, err
}

func checkFree(ctx context.Context, address string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
