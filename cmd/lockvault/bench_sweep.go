//go:build !client

package main

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/bench/sweep"
)

// sweepStore is the flags that describe what lies in the cluster.
type sweepStore struct{ chunks, streamChunks int }

func (s *sweepStore) in(config *client.Config) (*sweep.Store, error) {
	return sweep.NewStore(config, s.chunks, s.streamChunks)
}

func (a *app) benchSweepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sweep",
		Short: "Race open uploads against cleanup for the same chunks",
		Long: `Opens many uploads, erases the only backups of the chunks that they are about to use, and
lets them go once a running cleanup has condemned those chunks. A quiet round without
cleanup comes first, for comparison. Every backup is then restored from both sites.

With --stored it first fills the cluster with streams of that many chunks, and erases a tenth of
them too. The uploads then also use chunks from all over that tenth. Allow 900 bytes of disk a chunk.
A large store is filled and checked from many machines, with the commands below.`,
		Example: "  lockvault bench sweep --uploads 5000\n  lockvault bench sweep --stored 10000000 --dir big",
		Args:    cobra.NoArgs,
	}
	var stored sweepStore
	cmd.PersistentFlags().IntVar(&stored.chunks, "stored", 0, "chunks in the store that is swept")
	cmd.PersistentFlags().IntVar(&stored.streamChunks, "stream-chunks", 250_000, "chunks in each of its backups")
	options := sweep.Options{Log: func(format string, args ...any) {
		human.Printf(a.stderr, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
	}}
	cmd.Flags().IntVar(&options.Uploads, "uploads", 50_000, "uploads that are open at once")
	cmd.Flags().Var((*human.Duration)(&options.Pause), "pause", "announce cleanup this long before it starts, so that a fault can be timed")
	target := newBenchTarget(cmd.Flags())
	target.settings.CleanupInterval = 24 * time.Hour // a cycle of its own would condemn the chunks too soon
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) (err error) {
			if options.Store, err = stored.in(cluster.Config); err != nil {
				return err
			}
			r, err := sweep.Run(cmd.Context(), cluster.Config, options)
			if err != nil {
				return err
			}
			return errors.Join(a.print(r, func(w io.Writer) { printSweep(w, r) }), r.Err())
		})
	}
	cmd.AddCommand(a.sweepFillCommand(&stored), a.sweepCheckCommand(&stored), a.sweepSteadyCommand(&stored))
	return cmd
}

func printSweep(w io.Writer, r *sweep.Result) {
	row := func(name string, r sweep.Round) []string {
		return []string{
			name, fmt.Sprintf("%d, %d", r.Rescued[0], r.Rescued[1]), fmt.Sprint(r.Misses), human.Bytes(r.ResentBytes),
			fmt.Sprint(r.Failed), fmt.Sprint(r.Damaged), fmt.Sprintf("%.2f s", r.P50), fmt.Sprintf("%.2f s", r.P99),
		}
	}
	human.Printf(w, "%s open at once.\n", human.Count(r.Uploads, "upload"))
	human.Table(w, []string{"ROUND", "RESCUED BY SITE", "MISSES", "RESENT", "FAILED", "DAMAGED", "P50", "P99"},
		[][]string{row("quiet", r.Quiet), row("racing", r.Racing)})
	c := r.Cleanup
	human.Printf(w, "The sites reclaimed %d of %d and %d of %d chunks, in %.0f CPU s.\n", c.Reclaimed[0], c.Stored[0], c.Reclaimed[1], c.Stored[1], c.NodeCPU)
	human.Printf(w, "They were condemned after %.1f s, reclaimed after %.1f s, off the disks after %.1f s and out of the index after %.1f s.\n",
		c.FirstCycle, c.SecondCycle, c.OffDisks, c.OffIndex)
}

// sweepPart adds a part of the benchmark that runs on a cluster which exists already.
func (a *app) sweepPart(cmd *cobra.Command, stored *sweepStore, run func(*client.Config, *sweep.Store) error) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(*cobra.Command, []string) error {
		if a.configPath == "" {
			return vault.Errorf(vault.Invalid, "name the cluster with --config, and a credential that has every role")
		}
		config, err := a.config()
		if err != nil {
			return err
		}
		store, err := stored.in(config)
		if err != nil {
			return err
		}
		return run(config, store)
	}
	return cmd
}

// sweepShare adds a part that many machines divide among them.
func (a *app) sweepShare(cmd *cobra.Command, stored *sweepStore, did string, run func(*client.Config, *sweep.Store, sweep.Share) (sweep.Handled, error)) *cobra.Command {
	var share sweep.Share
	cmd.Flags().IntVar(&share.Of, "shares", 1, "machines that divide the streams among them")
	cmd.Flags().IntVar(&share.Number, "share", 0, "which of those this is, from 0")
	cmd.Flags().IntVar(&share.AtOnce, "at-once", runtime.GOMAXPROCS(0), "streams at a time")
	return a.sweepPart(cmd, stored, func(config *client.Config, store *sweep.Store) error {
		if err := share.Err(); err != nil {
			return err
		}
		handled, err := run(config, store, share)
		if err != nil {
			return err
		}
		return a.print(handled, func(w io.Writer) {
			human.Printf(w, "%s %s of %s in %.1f s.\n", did, human.Count(handled.Streams, "stream"), human.Count(handled.Chunks, "chunk"), handled.Seconds)
		})
	})
}

func (a *app) sweepFillCommand(stored *sweepStore) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "fill",
		Short:   "Back up one machine's share of the store",
		Long:    "Backs up the streams that the cluster lacks, so it goes on after a failure, and can grow a smaller store.",
		Example: "  lockvault bench sweep fill --config every-role.json --stored 2000000000 --share 7 --shares 100",
	}
	return a.sweepShare(cmd, stored, "Stored", func(config *client.Config, store *sweep.Store, share sweep.Share) (sweep.Handled, error) {
		clients, closeAll, err := sweep.Connect(config, 1)
		if err != nil {
			return sweep.Handled{}, err
		}
		defer closeAll()
		return store.Fill(cmd.Context(), share, clients...)
	})
}

func (a *app) sweepCheckCommand(stored *sweepStore) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Restore one machine's share of a swept store",
		Long: `Compares every byte of the kept streams, and fails if an erased one is listed. To check a site
alone, stop the other or cut the link, and name it with --site.`,
		Example: "  lockvault bench sweep check --config every-role.json --stored 2000000000 --site east --share 7 --shares 100",
	}
	return a.sweepShare(cmd, stored, "Restored", func(_ *client.Config, store *sweep.Store, share sweep.Share) (sweep.Handled, error) {
		from, err := a.connect()
		if err != nil {
			return sweep.Handled{}, err
		}
		return store.Check(cmd.Context(), share, from)
	})
}

func (a *app) sweepSteadyCommand(stored *sweepStore) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "steady",
		Short: "Make backups at a fixed rate, beside a sweep",
		Long: `Shows how long the backups of every five seconds took, and in the end restores each from both
sites. Run it on another machine than the sweep, from before that starts.`,
		Example: "  lockvault bench sweep steady --config every-role.json --stored 2000000000 --for 10m",
	}
	rate, length := cmd.Flags().Int("rate", 100, "backups a second"), human.Duration(time.Minute)
	cmd.Flags().Var(&length, "for", "how long to go on")
	return a.sweepPart(cmd, stored, func(config *client.Config, store *sweep.Store) error {
		var printing error
		err := sweep.Steady(cmd.Context(), config, store, *rate, time.Duration(length), func(p sweep.Period) {
			printing = errors.Join(printing, a.print(p, func(w io.Writer) {
				human.Printf(w, "%s %d of %s failed; p50 %.0f ms, p99 %.0f ms, worst %.0f ms\n",
					p.Began.Format(time.TimeOnly), p.Failed, human.Count(p.Backups, "backup"), 1000*p.P50, 1000*p.P99, 1000*p.Worst)
			}))
		})
		return errors.Join(err, printing)
	})
}
