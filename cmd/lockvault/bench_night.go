//go:build !client

package main

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/night"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// These keep the generated machines, and the record of their backups, within memory.
const maxScale, maxNights = 16, 1000

func (a *app) benchNightCommand() *cobra.Command {
	options := night.Options{Report: a.printNight}
	var killLeader, killEntry, pauseLeader, pauseEntry, aged bool
	var profileNight, killNodes int
	var record string
	cmd := &cobra.Command{
		Use:   "night",
		Short: "Back up 52,000 machines for five nights, with cleanup in the last",
		Long: `Plays five nights of 40,000 laptops, 9,000 servers and 3,000 databases, 3 GB in all. Each
machine has its own credential and connection. Night 3 is a patch day. During night 5, a tenth as
many old backups are erased and cleanup reclaims chunks; the window stays open until it has.

It then compares both sites' listings and restores with what was acknowledged, and fails on any
difference. The last line is night 5's window in seconds.

Given a config it uses that cluster, and leaves backups there that are locked for seven years.`,
		Example: "  lockvault bench night\n  lockvault bench night --scale 0.1 --seed 7 --nodes 64",
		Args:    cobra.NoArgs,
	}
	target := newBenchTarget(cmd.Flags())
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "chooses the data and the schedule")
	cmd.Flags().Float64Var(&options.Scale, "scale", 1, "multiplies the number of machines")
	cmd.Flags().IntVar(&options.AtOnce, "at-once", 2048, "backups that run at the same time")
	// Gains the queue that a real schedule builds at a slow node. Off, since it caps the throughput. Turn it on to measure the tail
	// under a fault. See journal/noisy-hosts.md.
	cmd.Flags().Float64Var(&options.Rate, "rate", 0, "after the first night, start so many backups a second, up to --at-once, and time each from when it was due")
	cmd.Flags().IntVar(&options.Nights, "nights", night.Nights, "nights to play; the last takes the place of night 5")
	everyFlag(cmd.Flags(), &options.Every)
	// Gains night 5's time without erasures and cleanup (5.5 s on 0.4.0: journal/figures-before-0.8.0.md). Off, since a real night has them. Turn it on when
	// looking for what they cost. See journal/figures-0.3.0.md.
	cmd.Flags().BoolVar(&options.NoCleanup, "no-cleanup", false, "leave erasure and cleanup out of night 5")
	// Gains a store that ages without growing. Off, since it changes the workload. Turn it on to see whether a node's memory
	// levels off. See journal/age-of-the-store.md.
	cmd.Flags().IntVar(&options.Keep, "keep-nights", 0, "lock nothing, and after each night erase and clean up all but this many")
	// Gains the cost of an election (the slowest backup took 0.67 to 0.78 s on 0.4.0: journal/figures-before-0.8.0.md). Off, since it disturbs the night's
	// time. Turn it on when failover has changed. See journal/failover.md.
	cmd.Flags().BoolVar(&killLeader, "kill-leader", false, "kill a cell's leader halfway through night 5")
	cmd.Flags().IntVar(&killNodes, "kill-nodes", 0, "kill this many nodes halfway through night 5, at most two of a cell, and start them after it")
	// Gains the cost of losing the clients' node (0.75 to 0.78 s, likewise). Off, since it disturbs the night's time. Turn it on when
	// failover has changed. See journal/failover.md.
	cmd.Flags().BoolVar(&killEntry, "kill-entry", false, "kill a node at which backups start, halfway through night 5")
	// Gains the cost of a silent leader (1.22 to 1.67 s, likewise). Off, since it disturbs the night's time. Turn it on when failover has
	// changed. See journal/failover.md.
	cmd.Flags().BoolVar(&pauseLeader, "pause-leader", false, "pause a cell's leader from halfway through night 5 to its end")
	// Gains the cost of a silent node of the clients' (1.43 to 2.35 s, likewise). Off, since it disturbs the night's time. Turn it on when
	// failover has changed. See journal/failover.md.
	cmd.Flags().BoolVar(&pauseEntry, "pause-entry", false, "pause a node at which backups start, likewise")
	// Gains the cost of parking, and the time that a site takes to catch up. Off, since a usual night has both sites. Turn it on when
	// parking has changed. See journal/parking.md.
	cmd.Flags().BoolVar(&options.SiteAway, "site-away", false, "park nights 2 to 4 at one site, and commit them during night 5")
	cmd.MarkFlagsMutuallyExclusive("kill-leader", "kill-entry", "pause-leader", "pause-entry", "kill-nodes", "site-away")
	// Gains the cost of full handshakes (a night of 8.2 s on 0.4.0: journal/figures-before-0.8.0.md). Off, since machines usually resume. Turn it on when
	// sizing for the night after a whole site's restart. See journal/resumption.md.
	cmd.Flags().BoolVar(&options.NoResume, "no-resume", false, "let no machine resume its TLS session in night 5")
	// Gains the cost of R19 once chunks lie in every cell, which takes a real store months. Off, since earlier releases cannot do it.
	// Turn it on with --nodes, when commits ask other cells differently. See journal/commit-path.md.
	cmd.Flags().BoolVar(&aged, "aged", false, "spread the chunks of all nights but the last over every cell, as in an old store")
	cmd.Flags().IntVar(&profileNight, "profile", 0, "write CPU profiles of this night into the cluster's --dir")
	cmd.Flags().StringVar(&record, "record", "", "write when each backup began and ended to this `FILE`, as lines of JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !(options.Scale > 0 && options.Scale <= maxScale) || options.AtOnce < 1 {
			return vault.Errorf(vault.Invalid, "--scale must be above 0 and at most %d, and --at-once at least 1", maxScale)
		}
		if !(options.Rate == 0 || options.Rate >= 1) {
			return vault.Errorf(vault.Invalid, "--rate must be at least 1")
		}
		if options.Nights < 2 || options.Nights > maxNights {
			return vault.Errorf(vault.Invalid, "--nights must be from 2 to %d", maxNights)
		}
		if options.SiteAway && options.Nights <= night.AwayNights {
			return vault.Errorf(vault.Invalid, "--site-away needs more than %d nights", night.AwayNights)
		}
		options.NoCleanup = options.NoCleanup || options.SiteAway
		if record != "" {
			file, createErr := os.Create(record)
			if createErr != nil {
				return createErr
			}
			defer func() { err = errors.Join(err, file.Close()) }()
			options.Record = file
		}
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) error {
			paused := pauseLeader || pauseEntry
			if cluster.Dev == nil && (killLeader || killEntry || paused || killNodes != 0 || options.SiteAway || aged || profileNight != 0) {
				return errNeedsDev
			}
			if killLeader || killEntry || paused {
				choose, strike := cluster.Leader, cluster.Dev.Kill
				if killEntry || pauseEntry {
					choose = cluster.Entry
				}
				if paused {
					strike = cluster.Dev.Pause
				}
				options.AtPeak = func(ctx context.Context) error {
					victim, err := choose(ctx)
					if err != nil {
						return err
					}
					return strike(ctx, victim)
				}
			}
			if killNodes != 0 {
				victims, err := cluster.Victims(killNodes, options.Seed)
				if err != nil {
					return err
				}
				options.AtPeak = func(ctx context.Context) error { return cluster.Dev.KillTogether(ctx, victims) }
			}
			options.Around = func(ctx context.Context, number int, starting bool) error {
				if aged && number < options.Nights {
					if err := cluster.Dev.SetShortStints(ctx, starting); err != nil {
						return err
					}
				}
				if killNodes != 0 && number == options.Nights && !starting {
					if err := cluster.Dev.Start(ctx, dev.All); err != nil {
						return err
					}
				}
				if paused && number == options.Nights && !starting {
					if err := cluster.Dev.Resume(ctx, dev.All); err != nil {
						return err
					}
				}
				if number != profileNight {
					return nil
				}
				return cluster.Profile(ctx, starting)
			}
			result, err := night.Run(cmd.Context(), cluster, options)
			if err != nil {
				return err
			}
			return a.print(result, func(w io.Writer) {
				human.Printf(w, "Both listings match, and %s gave the right answer. After cleanup, %d of %s are duplicates.\n",
					human.Count(result.Restored, "restore"), result.DuplicateChunks, human.Count(result.Chunks, "chunk"))
				if caught := result.CatchUp; caught != nil {
					human.Printf(w, "%s committed %.2f s after the site's return. For %s sent since it went, %s crossed the link.\n",
						human.Count(caught.Parked, "parked backup"), caught.Seconds, human.Bytes(caught.SentBytes), human.Bytes(caught.LinkBytes))
				}
				human.Printf(w, "The fullest cell holds %.2f times the mean.\n", result.Imbalance)
				human.Printf(w, "%.2f\n", result.Nights[options.Nights-1].Window)
			})
		})
	}
	a.addRealNight(cmd, target, &options.Seed, &options.Scale, &options.Nights, &profileNight)
	return cmd
}

func (a *app) printNight(f *night.Figures) {
	w := a.stdout
	if a.json {
		w = a.stderr
	}
	human.Printf(w, "Night %d: window %.2f s for %s; p50 %.0f ms, p99 %.0f ms, slowest %.0f ms; %d retries\n",
		f.Night, f.Window, human.Count(f.Backups, "backup"), 1000*f.P50, 1000*f.P99, 1000*f.Slowest, f.Retries)
	human.Printf(w, "  half had ended after %.2f s, and nine tenths after %.2f s\n", f.HalfEnded, f.NineTenthsEnded)
	human.Printf(w, "  %s logical, %s sent, %s between the sites; deduplication %.1fx; %d of %s are duplicates\n",
		human.Bytes(f.LogicalBytes), human.Bytes(f.SentBytes), human.Bytes(f.LinkBytes), f.DedupRatio, f.DuplicateChunks, human.Count(f.Chunks, "chunk"))
	human.Printf(w, "  nodes: %.1f CPU s, %s; load generator: %.1f CPU s, %s\n",
		f.NodeCPU, human.Bytes(f.NodeMemory), f.GeneratorCPU, human.Bytes(f.GeneratorMemory))
	if f.FalseAlarms > 0 {
		human.Printf(w, "  %s of ransomware\n", human.Count(f.FalseAlarms, "false alarm"))
	}
	if f.Erased > 0 {
		human.Printf(w, "  inside the window: %s erased, %s reclaimed; the last backup waited %.2f s for that\n",
			human.Count(f.Erased, "backup"), human.Count(f.Reclaimed, "chunk"), f.Held)
	}
}
