//go:build !client

package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

func (a *app) benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under a hospital's load",
		Long: `Each benchmark checks every answer. Without a config, it starts a cluster of its own on
this machine and removes it again.`,
		Example: "  lockvault bench night --scale 0.1",
	}
	cmd.AddCommand(
		a.benchNightCommand(),
		a.benchCommandsCommand(),
		a.benchStormCommand(),
		a.benchCycleCommand(),
		a.benchSweepCommand(),
		a.benchHistoryCommand(),
	)
	return cmd
}

// benchTarget is the flags that choose the cluster for a benchmark.
type benchTarget struct {
	nodes     int
	chunkSize human.Size
	linkRTT   human.Duration
	dir       string
	settings  config.Settings
}

func newBenchTarget(flags *pflag.FlagSet) *benchTarget {
	t := &benchTarget{chunkSize: 1 << 10, linkRTT: human.Duration(20 * time.Millisecond)}
	flags.IntVar(&t.nodes, "nodes", dev.DefaultNodes, "nodes of the cluster that is started")
	flags.Var(&t.chunkSize, "chunk-size", "its average chunk size")
	flags.Var(&t.linkRTT, "wan-rtt", "its round trip between the sites")
	flags.StringVar(&t.dir, "dir", "", "keep the cluster in this folder, or use the one there, and leave it running")
	return t
}

func everyFlag(flags *pflag.FlagSet, every *time.Duration) {
	flags.Var((*human.Duration)(every), "every", "start each timed part on a multiple of this time, so that generators on several machines coincide")
}

// onCluster runs play on the cluster that the config names, or else on one that it starts.
func (a *app) onCluster(cmd *cobra.Command, t *benchTarget, play func(*stage.Cluster) error) (err error) {
	if path := cmp.Or(a.configPath, os.Getenv("LOCKVAULT_CONFIG")); path != "" && t.dir == "" {
		if cluster, err := dev.Open(filepath.Dir(path)); err == nil {
			return playLocal(cluster, play)
		}
		if a.configPath == "" {
			return vault.Errorf(vault.Invalid, "a benchmark leaves locked backups behind: to run it on the cluster in LOCKVAULT_CONFIG, name that file with --config")
		}
		admin, err := a.connect()
		if err != nil {
			return err
		}
		loaded, err := a.config()
		if err != nil {
			return err
		}
		return play(stage.Remote(admin, loaded))
	}
	dir := t.dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "lockvault-bench-"); err != nil {
			return err
		}
		defer func() {
			if cluster, openErr := dev.Open(dir); openErr == nil {
				err = errors.Join(err, cluster.Destroy(context.WithoutCancel(cmd.Context())))
			}
			err = errors.Join(err, os.RemoveAll(dir))
		}()
	}
	t.settings.ChunkSize = uint64(t.chunkSize)
	options := dev.Options{Nodes: t.nodes, Settings: t.settings, LinkRTT: (*time.Duration)(&t.linkRTT)}
	if _, err := dev.Open(dir); err == nil {
		options = dev.Options{}
	}
	cluster, err := dev.Up(cmd.Context(), dir, options)
	if err != nil {
		return err
	}
	return playLocal(cluster, play)
}

func playLocal(cluster *dev.Cluster, play func(*stage.Cluster) error) error {
	local, err := stage.Local(cluster)
	if err != nil {
		return err
	}
	return play(local)
}

var errNeedsDev = vault.Errorf(vault.Invalid, "faults and profiles need a cluster on this machine: leave out --config")
