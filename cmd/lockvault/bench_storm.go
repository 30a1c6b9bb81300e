//go:build !client

package main

import (
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/bench/storm"
)

// A storm's servers are generated in memory.
const (
	maxStormServers = 10_000
	maxStormBytes   = 64 << 30
)

func (a *app) benchStormCommand() *cobra.Command {
	options := storm.Options{Note: a.note}
	var profile bool
	cmd := &cobra.Command{
		Use:   "storm",
		Short: "Restore 200 servers at once, with a site and another node dead",
		Long: `Backs up 200 servers for 30 nights, keeping the last week and one night of each earlier one,
with cleanup. After the first night and after the last, it kills one site and the other's leader,
and restores every server at once with cold caches. It fails if any byte differs, or if any
restore asks the index. The last line is the aged storm's time in seconds.

With --size the servers have that much in all, and the default chunk size. That needs about twice
as much memory, and three and a half times as much disk.

Given a config it uses that cluster, and leaves backups there that are locked for seven years.
There is then one storm, after the last night. It waits for you to stop or cut off the first
site, and the nodes' caches are not emptied.`,
		Example: "  lockvault bench storm\n  lockvault bench storm --size 10GB",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	target := newBenchTarget(flags)
	flags.Uint64Var(&options.Seed, "seed", 1, "chooses the data")
	flags.IntVar(&options.Servers, "servers", 200, "servers to restore")
	flags.Var((*human.Size)(&options.Bytes), "size", "what they hold in all (default: 120 KB each, as in the nightly stand-in)")
	flags.IntVar(&options.Nights, "nights", 30, "nights for which they age")
	flags.IntVar(&options.Critical, "critical", 10, "restores that are marked critical")
	flags.IntVar(&options.Rounds, "rounds", 3, "times that each storm is run; the median counts")
	everyFlag(flags, &options.Every)
	// Gains CPU profiles of the nodes (not measured). Off, since profiling disturbs the timing. Turn it on when a storm is slower than
	// expected. See journal/restore-storm.md.
	flags.BoolVar(&profile, "profile", false, "write CPU profiles of the aged storm into the cluster's --dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if min(options.Critical, options.Nights, options.Rounds) < 1 || options.Critical > options.Servers ||
			options.Servers > maxStormServers || options.Bytes > maxStormBytes {
			return vault.Errorf(vault.Invalid, "--nights, --rounds and --critical must be at least 1, --servers from --critical to %d, and --size at most %s",
				maxStormServers, human.Bytes(int64(maxStormBytes)))
		}
		if options.Bytes > 0 && !flags.Changed("chunk-size") {
			target.chunkSize = human.Size(site.DefaultSettings().ChunkSize)
		}
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) error {
			if cluster.Dev == nil && profile {
				return errNeedsDev
			}
			if profile {
				options.Around = cluster.Profile
			}
			result, err := storm.Run(cmd.Context(), cluster, options)
			if err != nil {
				return err
			}
			return a.print(result, func(w io.Writer) { printStorm(w, result) })
		})
	}
	return cmd
}

func printStorm(w io.Writer, result *storm.Result) {
	for _, f := range []*storm.Figures{result.Fresh, result.Aged} {
		if f == nil {
			continue
		}
		bytes := math.Max(float64(f.Bytes), 1)
		human.Printf(w, "After night %d: %s in %.3f s, %.2f GB/s; rounds took %.3f s\n",
			f.Night, human.Bytes(f.Bytes), f.Seconds, bytes/f.Seconds/1e9, f.Rounds)
		human.Printf(w, "  critical ones ended by %.3f s (alone: %.3f s), after %d others; half of the others by %.3f s\n",
			f.Critical, f.CriticalAlone, f.Overtook, f.MedianOther)
		human.Printf(w, "  %d index lookups; %.1f pack reads for each MiB restored, %.2f bytes read for each byte\n",
			f.IndexLookups, float64(f.PackReads)/bytes*(1<<20), float64(f.BytesRead)/bytes)
		human.Printf(w, "  nodes: %.1f CPU s; load generator: %.1f CPU s\n", f.NodeCPU, f.GeneratorCPU)
	}
	human.Printf(w, "Every byte matched.")
	if result.Fresh != nil {
		human.Printf(w, " The aged storm took %.2f times as long as the fresh one.", result.Slowdown)
	}
	human.Printf(w, "\n%.3f\n", result.Aged.Seconds)
}
