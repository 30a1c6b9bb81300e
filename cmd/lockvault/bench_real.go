//go:build !client

package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/realnight"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

// addRealNight gives bench night its flag --real, which shares its other flags and takes its place.
func (a *app) addRealNight(cmd *cobra.Command, target *benchTarget, seed *uint64, scale *float64, nights, profileNight *int) {
	cmd.Long += `

With --real it plays 30 nights of 64 file servers, disk images and dumps instead, 16 GiB in all at
the default chunk size, on a cluster on this machine. That needs 70 GB of disk; --scale multiplies
the machines' sizes. Each night 1 to 3% of the bytes change. All but the last five nights and the
first of each week are erased, and routine cleanup runs. Then every backup left is restored and compared.

With --on-disk too, the file servers are btrfs subvolumes that are saved by snapshots, and the images are
qcow2 disks that are saved by dirty bitmaps. That needs root, btrfs-progs, qemu-utils and 14 GB more.`
	// Gains figures for a month of large machines. Off, since it makes 16 GiB of sources. Turn it on when sizing for file servers, images and
	// dumps. See journal/real-night.md.
	large := cmd.Flags().Bool("real", false, "play 30 nights of large machines instead")
	firstAtOnce := cmd.Flags().Int("first-at-once", 0, "with --real, first backups that run at the same time (default all)")
	onDisk := cmd.Flags().String("on-disk", "", "with --real, keep the machines in this `DIR` on btrfs, and use snapshots and dirty bitmaps")
	for _, name := range []string{"at-once", "rate", "every", "no-cleanup", "kill-leader", "kill-nodes", "site-away"} {
		cmd.MarkFlagsMutuallyExclusive("real", name)
	}
	small := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*large && *onDisk != "" {
			return vault.Errorf(vault.Invalid, "--on-disk needs --real")
		}
		if !*large {
			return small(cmd, args)
		}
		options := realnight.Options{Seed: *seed, Scale: *scale, Nights: realnight.Nights, FirstAtOnce: *firstAtOnce, Report: a.printRealNight}
		options.OnDisk = *onDisk
		if cmd.Flags().Changed("nights") {
			options.Nights = *nights
		}
		if !(options.Scale > 0 && options.Scale <= maxScale) || options.Nights < 1 || options.Nights > maxNights {
			return vault.Errorf(vault.Invalid, "--scale must be above 0 and at most %d, and --nights from 1 to %d", maxScale, maxNights)
		}
		if !cmd.Flags().Changed("chunk-size") {
			target.chunkSize = 0 // the product's default
		}
		target.settings.CleanupInterval = realnight.CleanupInterval
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) error {
			if cluster.Dev == nil {
				return vault.Errorf(vault.Invalid, "--real needs a cluster on this machine: leave out --config")
			}
			options.Around = func(ctx context.Context, number int, starting bool) error {
				if number != *profileNight {
					return nil
				}
				return cluster.Profile(ctx, starting)
			}
			result, err := realnight.Run(cmd.Context(), cluster, options)
			if err != nil {
				return err
			}
			return a.print(result, func(w io.Writer) { printRealResult(w, result) })
		})
	}
}

func (a *app) printRealNight(f *realnight.Figures) {
	w := a.stdout
	if a.json {
		w = a.stderr
	}
	human.Printf(w, "Night %d: window %.2f s; CPU s: nodes %.1f, clients %.1f; read %s; sent %s in %s; now %s in %s; rewrote %s, freed %s\n",
		f.Night, f.Window, f.NodeCPU, f.ClientCPU, human.Bytes(f.ReadBytes), human.Bytes(f.SentBytes), human.Count(f.PacksMade, "pack"),
		human.Bytes(f.ChunkBytes), human.Count(f.Packs, "pack"), human.Bytes(f.RewrittenBytes), human.Bytes(f.FreedBytes))
	if f.FalseAlarms > 0 {
		human.Printf(w, "  %s of ransomware\n", human.Count(f.FalseAlarms, "false alarm"))
	}
}

func printRealResult(w io.Writer, result *realnight.Result) {
	var rewritten, freed uint64
	for _, f := range result.Nights {
		rewritten, freed = rewritten+f.RewrittenBytes, freed+f.FreedBytes
	}
	last := result.Nights[len(result.Nights)-1]
	human.Printf(w, "%s of %s a night. In all, the nodes rewrote %s and freed %s.\n",
		human.Count(last.Backups, "backup"), human.Bytes(last.LogicalBytes), human.Bytes(rewritten), human.Bytes(freed))
	human.Printf(w, "Both listings match, and %s gave the right answer: %s in %.1f s.\n",
		human.Count(result.Restored, "restore"), human.Bytes(result.RestoredBytes), result.RestoreTime)
	human.Printf(w, "%.2f\n", last.Window)
}
