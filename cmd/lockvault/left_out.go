package main

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// nodesLeftOut runs work that is meant to reach every disk, and returns the nodes that were down at its start or its end.
func nodesLeftOut(ctx context.Context, c *client.Client, work func() error) ([]string, error) {
	down := []string{}
	look := func() {
		if status, err := c.QuickStatus(ctx); err == nil { // the work itself says whether the cluster answers
			for _, site := range status.Sites {
				down = append(down, site.NodesDown...)
			}
		}
	}
	look()
	if err := work(); err != nil {
		return nil, err
	}
	look()
	slices.Sort(down)
	return slices.Compact(down), nil
}

func printLeftOut(w io.Writer, nodes []string, consequence string) {
	if len(nodes) > 0 {
		human.Printf(w, "Left out %s that did not answer: %s. %s\n", human.Count(len(nodes), "node"), human.Line(strings.Join(nodes, ", ")), consequence)
	}
}
