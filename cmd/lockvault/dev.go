//go:build !client

package main

import (
	"context"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// devApp is what the dev commands share.
type devApp struct {
	*app
	dir string
}

func (a *app) devCommand() *cobra.Command {
	d := &devApp{app: a}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a real two-site cluster on this machine, and break it",
		Long: `Run a real two-site cluster on this machine, and break it.

The sites are east and west, and the nodes east-0, east-1 and so on.
A TARGET is a node, a site, or "all".`,
		Example: `  lockvault dev up --dir /tmp/vault
  lockvault dev kill --dir /tmp/vault east
  lockvault dev down --dir /tmp/vault`,
	}
	command.PersistentFlags().StringVar(&d.dir, "dir", "", "the cluster's `FOLDER`")
	command.AddCommand(
		d.up(), d.nodes(), d.cut(), d.skew(), d.profile(),
		d.onCluster("down", "Stop every node, and keep the data", (*dev.Cluster).Down),
		d.onCluster("heal", "Mend the link between the sites", (*dev.Cluster).Heal),
		d.onTarget("kill", "End nodes with SIGKILL", (*dev.Cluster).Kill),
		d.start(),
		d.onTarget("pause", "Freeze nodes", (*dev.Cluster).Pause),
		d.onTarget("resume", "Wake paused nodes", (*dev.Cluster).Resume),
	)
	return command
}

func (d *devApp) checkDir() error {
	if d.dir == "" {
		return vault.Errorf(vault.Invalid, "name the cluster's folder with --dir")
	}
	return nil
}

func (d *devApp) open() (*dev.Cluster, error) {
	if err := d.checkDir(); err != nil {
		return nil, err
	}
	return dev.Open(d.dir)
}

// acting makes a command's body out of an action that has no result of its own.
func (d *devApp) acting(act func(context.Context, *dev.Cluster, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		cluster, err := d.open()
		if err == nil {
			err = act(command.Context(), cluster, args)
		}
		if err != nil {
			return err
		}
		return d.print(struct{}{}, func(io.Writer) {})
	}
}

func (d *devApp) onCluster(name, short string, act func(*dev.Cluster, context.Context) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		Example: "  lockvault dev " + name + " --dir /tmp/vault",
		RunE:    d.acting(func(ctx context.Context, c *dev.Cluster, _ []string) error { return act(c, ctx) }),
	}
}

func (d *devApp) onTarget(name, short string, act func(*dev.Cluster, context.Context, string) error) *cobra.Command {
	example := "  lockvault dev " + name + " --dir /tmp/vault "
	return &cobra.Command{
		Use: name + " TARGET", Short: short, Args: cobra.ExactArgs(1),
		Example: example + "east-3\n" + example + "west",
		RunE:    d.acting(func(ctx context.Context, c *dev.Cluster, args []string) error { return act(c, ctx, args[0]) }),
	}
}

func (d *devApp) start() *cobra.Command {
	var force bool
	command := d.onTarget("start", "Start nodes that are down", func(c *dev.Cluster, ctx context.Context, target string) error {
		c.ForceFromSurvivors = force
		return c.Start(ctx, target)
	})
	forceFlag(command, &force)
	return command
}

func (d *devApp) up() *cobra.Command {
	var options dev.Options
	var chunkSize, capacity human.Size
	var rtt human.Duration
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, new or with its data, and wait until backups can commit",
		Args:  cobra.NoArgs,
		Example: `  lockvault dev up --dir /tmp/vault
  lockvault dev up --dir /tmp/night --nodes 64 --chunk-size 1KiB --wan-rtt 20ms`,
	}
	flags, settings := command.Flags(), &options.Settings
	flags.IntVar(&options.Nodes, "nodes", 0, "the `NUMBER` of nodes in both sites together (default 16)")
	flags.Var(&chunkSize, "chunk-size", "the average chunk `SIZE`: a power of two from 1KiB to 1MiB (default 64KiB)")
	flags.Uint16Var(&settings.CatalogCells, "catalog-cells", 0, "at least this `NUMBER` of cells take backups, if there are as many (default: by the cluster's size)")
	flags.Var((*human.Duration)(&settings.MaxSkew), "max-skew", "how wrong a clock may be before it could end a lock early (default 15m)")
	flags.Var((*human.Duration)(&settings.UploadTimeout), "upload-timeout", "end an upload that is silent for this long (default 5m)")
	flags.Var((*human.Duration)(&settings.MaxLock), "max-lock", "the longest lock to accept (default 30y)")
	flags.Var((*human.Duration)(&settings.CompactionDeadline), "compaction-deadline", "reclaimed bytes leave the disks within this time (default 7d)")
	flags.Var((*human.Duration)(&settings.CleanupInterval), "cleanup-interval", "how often cleanup starts by itself (default 10m)")
	flags.Var((*human.Duration)(&settings.PolicyDelay), "policy-delay", "how long a policy change can be undone (default 3d)")
	flags.Uint16Var(&settings.ErasuresPerDay, "erasures-per-day", 0, "erasures beyond this `NUMBER` in a day need a second officer (default 100)")
	flags.BoolVar(&settings.EagerUpkeep, "eager-upkeep", false, "for tests: treat the smallest backups' lists of chunks as those of large ones")
	flags.Var(&capacity, "capacity", "the `SIZE` of each node's disk (default: all that is free)")
	flags.Var(&rtt, "wan-rtt", "add this to the round trip between the sites")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := d.checkDir(); err != nil {
			return err
		}
		// To dev.Up, zero means "not chosen".
		for name, value := range map[string]int64{
			"nodes": int64(options.Nodes), "chunk-size": int64(chunkSize), "capacity": int64(capacity),
			"max-skew": int64(settings.MaxSkew), "upload-timeout": int64(settings.UploadTimeout), "max-lock": int64(settings.MaxLock),
			"compaction-deadline": int64(settings.CompactionDeadline), "cleanup-interval": int64(settings.CleanupInterval),
			"policy-delay": int64(settings.PolicyDelay), "catalog-cells": int64(settings.CatalogCells),
			"erasures-per-day": int64(settings.ErasuresPerDay),
		} {
			if value == 0 && flags.Changed(name) {
				return vault.Errorf(vault.Invalid, "--%s cannot be zero", name)
			}
		}
		settings.ChunkSize, options.Capacity = uint64(chunkSize), uint64(capacity)
		if flags.Changed("wan-rtt") {
			options.LinkRTT = (*time.Duration)(&rtt)
		}
		cluster, err := dev.Up(command.Context(), d.dir, options)
		if err != nil {
			return err
		}
		return d.printUp(cluster)
	}
	return command
}

func (d *devApp) printUp(cluster *dev.Cluster) error {
	if orders, err := cluster.Orders(); err != nil {
		return err
	} else if orders.CutFrom != [vault.Sites]bool{} {
		d.note("the link between the sites is still cut: backups commit after `lockvault dev heal`")
	}
	m := cluster.Secrets.Map
	result := struct {
		Config string `json:"config"`
		Nodes  int    `json:"nodes"`
		Cells  int    `json:"cells_per_site"`
	}{cluster.ClientConfig(), len(m.Nodes), len(m.Cells)}
	return d.print(result, func(w io.Writer) {
		human.Printf(w, "%s are up, in %s at each of east and west. To use them, set LOCKVAULT_CONFIG to\n%s\n",
			human.Count(result.Nodes, "node"), human.Count(result.Cells, "cell"), human.Line(result.Config))
	})
}

func (d *devApp) nodes() *cobra.Command {
	return &cobra.Command{
		Use: "nodes", Short: "List the nodes and their processes", Args: cobra.NoArgs,
		Example: "  lockvault dev nodes --dir /tmp/vault --json",
		RunE: func(*cobra.Command, []string) error {
			cluster, err := d.open()
			if err != nil {
				return err
			}
			nodes, err := cluster.Nodes(dev.All)
			if err != nil {
				return err
			}
			return d.print(nodes, func(w io.Writer) {
				var rows [][]string
				for _, n := range nodes {
					state, pid := "up", strconv.Itoa(n.PID)
					if n.Paused {
						state = "paused"
					} else if !n.Up {
						state, pid = "down", "-"
					}
					rows = append(rows, []string{n.Name, strconv.Itoa(n.Cell), state, pid, n.Address, n.DataDir})
				}
				human.Table(w, []string{"NODE", "CELL", "STATE", "PID", "ADDRESS", "DATA"}, rows)
			})
		},
	}
}

func (d *devApp) cut() *cobra.Command {
	var from string
	command := &cobra.Command{
		Use: "cut", Short: "Cut the link between the sites; clients still reach both", Args: cobra.NoArgs,
		Example: `  lockvault dev cut --dir /tmp/vault
  lockvault dev cut --dir /tmp/vault --from west`,
		RunE: d.acting(func(ctx context.Context, c *dev.Cluster, _ []string) error {
			if from != "" {
				return c.CutFrom(ctx, from)
			}
			return c.Cut(ctx)
		}),
	}
	command.Flags().StringVar(&from, "from", "", "lose only what this `SITE` sends")
	return command
}

func (d *devApp) skew() *cobra.Command {
	return &cobra.Command{
		Use: "skew TARGET OFFSET", Short: "Set how far ahead nodes' wall clocks are", Args: cobra.ExactArgs(2),
		Example: `  lockvault dev skew --dir /tmp/vault east-0 10m
  lockvault dev skew --dir /tmp/vault west -- -10y
  lockvault dev skew --dir /tmp/vault all 0s`,
		RunE: d.acting(func(ctx context.Context, c *dev.Cluster, args []string) error {
			offset, err := human.ParseDuration(args[1])
			if err != nil {
				return vault.Errorf(vault.Invalid, "offset %q: %v", args[1], err)
			}
			return c.Skew(ctx, args[0], offset)
		}),
	}
}

func (d *devApp) profile() *cobra.Command {
	length := human.Duration(10 * time.Second)
	command := &cobra.Command{
		Use: "profile TARGET", Short: "Record CPU, heap, mutex, block and goroutine profiles of running nodes", Args: cobra.ExactArgs(1),
		Example: `  lockvault dev profile --dir /tmp/vault east --for 5s
  go tool pprof -top /tmp/vault/nodes/east-*/cpu.prof`,
		RunE: d.acting(func(ctx context.Context, c *dev.Cluster, args []string) error {
			if err := c.Profile(ctx, args[0], true); err != nil {
				return err
			}
			pace.Sleep(ctx, time.Duration(length))
			if err := c.Profile(context.WithoutCancel(ctx), args[0], false); err != nil {
				return err
			}
			d.note("the profiles are %s/*.prof", c.NodeDir("*"))
			return nil
		}),
	}
	command.Flags().Var(&length, "for", "how long to record, unless Ctrl-C comes first")
	return command
}
