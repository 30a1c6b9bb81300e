// Package dev runs a real two-site cluster on one machine, as detached processes.
// All its state is in the cluster's folder, so any number of commands may act on
// one cluster at once, and a signal goes only to a process that is one of its nodes.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/devnode"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The files in a cluster's folder, and in each node's.
const (
	secretsFile = "dev-cluster.json" // written last: a folder holds a cluster if it has this
	clientFile  = "client.json"
	lockFile    = "dev.lock"
	nodesDir    = "nodes"

	tiebreakerDir = "dev-tiebreaker"

	nodeFile = "node.json"
	logFile  = "log"
	dataDir  = "data"
)

// All is the target that means every node.
const All = "all"

// pollInterval is the pause between looks at a lock or a process.
const pollInterval = 5 * time.Millisecond

// Cluster is a handle on the cluster in a folder. It holds nothing open.
type Cluster struct {
	// Dir is the cluster's folder, as an absolute path.
	Dir string
	// Binary is the lockvault program that nodes are started from. Empty means this one.
	Binary string
	// ForceFromSurvivors is passed to the nodes that are started.
	ForceFromSurvivors bool
	// Secrets makes credentials. Its map lists the nodes that are meant to run.
	Secrets *config.Cluster
}

// Node describes one node's process.
type Node struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	PID     int    `json:"pid"` // 0 unless it is up
	DataDir string `json:"data_dir"`
	Up      bool   `json:"up"` // a paused node is up
	Paused  bool   `json:"paused"`
	Cell    int    `json:"cell"`
	Address string `json:"address"`
	Log     string `json:"log"`
}

// Open finds the cluster in a folder, whether it runs or not.
func Open(dir string) (*Cluster, error) {
	abs, err := filepath.Abs(dir)
	if err != nil {
		return nil, fmt.Errorf("open the cluster in %q: %w", dir, err)
	}
	c := &Cluster{Dir: abs}
	if !c.exists() {
		return nil, vault.Errorf(vault.Invalid, "%q holds no development cluster: `lockvault dev up` makes one", dir)
	}
	if c.Secrets, err = config.LoadCluster(c.path(secretsFile)); err != nil {
		return nil, err
	}
	return c, nil
}

// ClientConfig returns the path of a config that has every role.
func (c *Cluster) ClientConfig() string { return c.path(clientFile) }

// NodeDir returns the folder that holds a node's config, log, profiles and data folder.
func (c *Cluster) NodeDir(name string) string { return c.path(nodesDir, name) }

// DataDir returns the folder that holds all that a node stores.
func (c *Cluster) DataDir(name string) string { return filepath.Join(c.NodeDir(name), dataDir) }

// Nodes describes the nodes of a target.
func (c *Cluster) Nodes(target string) ([]Node, error) {
	members, err := c.resolve(target)
	if err != nil {
		return nil, err
	}
	nodes := make([]Node, len(members))
	for i, n := range members {
		dir := c.NodeDir(n.Name)
		presence, err := devnode.Look(dir)
		if err != nil {
			return nil, err
		}
		up := presence.PID != 0
		nodes[i] = Node{
			Name: n.Name, Site: c.Secrets.Map.Sites[n.Site].Name, Cell: int(n.Cell), Address: n.Address,
			PID: presence.PID, Up: up, Paused: up && isPaused(presence.PID),
			DataDir: c.DataDir(n.Name), Log: filepath.Join(dir, logFile),
		}
	}
	return nodes, nil
}

// resolve returns the nodes that a node's name, a site's name or All stands for.
func (c *Cluster) resolve(target string) (nodes []*site.Node, err error) {
	m := c.Secrets.Map
	for _, n := range m.Nodes {
		if target == All || target == n.Name || target == m.Sites[n.Site].Name {
			nodes = append(nodes, n)
		}
	}
	if nodes == nil {
		nodes = slices.DeleteFunc(c.retired(), func(n *site.Node) bool { return n.Name != target })
	}
	if len(nodes) == 0 {
		return nil, vault.Errorf(vault.Invalid, "no node or site is named %q: give east, west, %s, or a node from %s to %s",
			target, All, m.Nodes[0].Name, m.Nodes[len(m.Nodes)-1].Name)
	}
	return nodes, nil
}

func (c *Cluster) path(names ...string) string {
	return filepath.Join(c.Dir, filepath.Join(names...))
}

func (c *Cluster) exists() bool { return !missing(c.path(secretsFile)) }

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// change runs do on a target's nodes while no other command changes the cluster.
func (c *Cluster) change(ctx context.Context, target string, do func([]*site.Node) error) error {
	nodes, err := c.resolve(target)
	if err != nil {
		return err
	}
	return locked(ctx, c.path(lockFile), func() error { return do(nodes) })
}

func locked(ctx context.Context, path string, do func() error) error {
	lock := flock.New(path)
	if _, err := lock.TryLockContext(ctx, pollInterval); err != nil {
		return fmt.Errorf("lock %q: %w", path, err)
	}
	return errors.Join(do(), lock.Unlock())
}
