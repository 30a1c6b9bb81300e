package dev

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/tiebreaker"
)

func (c *Cluster) foundTiebreaker(m *site.Map) error {
	if m.Level() < vault.LineLevel {
		return nil
	}
	if err := os.MkdirAll(c.path(tiebreakerDir), 0o700); err != nil {
		return err
	}
	err := tiebreaker.Found(c.path(tiebreakerDir), m)
	if errors.Is(err, tiebreaker.ErrNotExclusive) {
		return nil // the cluster runs without one, and status says so
	}
	return err
}

// Tiebreaker returns the folder of a map's tiebreaker. The one that Up made moves with the cluster's folder.
func (c *Cluster) Tiebreaker(m *site.Map) string {
	folder := m.Settings.Tiebreaker.GetFolder()
	if filepath.Base(folder) == tiebreakerDir {
		return c.path(tiebreakerDir)
	}
	return folder
}

// NewNodes returns that many nodes for each site, with only their site and address.
func (c *Cluster) NewNodes(ctx context.Context, counts [vault.Sites]int) (nodes []*site.Node, err error) {
	if counts[0]+counts[1] == 0 {
		return nil, nil
	}
	addresses, err := c.reservePorts(ctx, counts[0]+counts[1])
	for i, address := range addresses {
		if nodes = append(nodes, &site.Node{Address: address}); i >= counts[0] {
			nodes[i].Site = 1
		}
	}
	return nodes, err
}

// Follow takes up a map in which the cluster has changed shape, and starts the new nodes.
// Nodes that are leaving or replaced keep their folders, and stop when they hear of it.
func (c *Cluster) Follow(ctx context.Context, m *site.Map) error {
	return locked(ctx, c.path(lockFile), func() error {
		client, err := config.LoadClient(c.ClientConfig())
		if err != nil {
			return err
		}
		like, err := config.LoadNode(filepath.Join(c.NodeDir(c.Secrets.Map.Nodes[0].Name), nodeFile))
		if err != nil {
			return err
		}
		added := slices.DeleteFunc(slices.Clone(m.Nodes), func(n *site.Node) bool { return !missing(filepath.Join(c.NodeDir(n.Name), nodeFile)) })
		c.Secrets.Map, client.Map = m, m
		if err := c.writeNodes(added, like.Capacity); err != nil {
			return err
		}
		if err := client.Save(c.ClientConfig()); err != nil {
			return err
		}
		c.Secrets.Map = m.CloneVT()
		c.Secrets.Map.Nodes = slices.DeleteFunc(c.Secrets.Map.Nodes, (*site.Node).GetLeaving)
		if err := c.Secrets.Save(c.path(secretsFile)); err != nil {
			return err
		}
		return c.start(ctx, added)
	})
}

// retired returns the nodes that have a folder and are no longer meant to run.
func (c *Cluster) retired() (nodes []*site.Node) {
	folders, _ := os.ReadDir(c.path(nodesDir)) // with none, there is nothing to stop
	if len(folders) == len(c.Secrets.Map.Nodes) {
		return nil
	}
	for _, folder := range folders {
		if _, err := c.Secrets.Map.NodeNamed(folder.Name()); err == nil {
			continue
		}
		if node, err := config.LoadNode(filepath.Join(c.NodeDir(folder.Name()), nodeFile)); err == nil {
			nodes = append(nodes, node.Self())
		}
	}
	return nodes
}
