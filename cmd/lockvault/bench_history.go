//go:build !client

package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

// shownViolations bounds what is printed for people. --json has all.
const shownViolations = 10

func (a *app) benchHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history",
		Short: "Check every promise while nodes, disks, clocks and the link fail",
		Long: `Many clients back up, list, restore, lock, hold, erase, redact, close cases and clean up while faults strike.
Every request and answer is recorded, and the record is checked against the promises.
With --for and no --faults, it deals no faults itself: cause them from outside, and mend
them before the time is up.`,
		Example: `  lockvault bench history --faults 100 --record history.jsonl
  lockvault bench history --config every-role.json --for 10m
  lockvault bench history --check history.jsonl`,
		Args: cobra.NoArgs,
	}
	options, flags := history.Options{Record: io.Discard}, cmd.Flags()
	var length human.Duration
	pause := human.Duration(100 * time.Millisecond)
	flags.Uint64Var(&options.Seed, "seed", 1, "fixes the faults and each client's choices")
	flags.IntVar(&options.Clients, "clients", 24, "clients that work at once")
	flags.IntVar(&options.Machines, "machines", 8, "further clients, which make one small backup after another")
	flags.Var(&pause, "pause", "a client's mean time between requests")
	flags.IntVar(&options.Faults, "faults", 50, "faults to deal")
	flags.StringVar(&options.Only, "only", "", "deal only the faults with this in their names, such as leader")
	// Gains a cluster that keeps its size (not measured). Off, since adding a cell is one of the faults to check. Turn it on when a failure
	// is being narrowed down. See journal/history-check.md.
	flags.BoolVar(&options.NoGrowth, "no-growth", false, "never add a cell")
	// Gains a check of cleanup that spares what interrupted backups wrote (not measured). Off, since a run checks either this or gc. Turn it
	// on in every other run. See journal/history-check.md.
	flags.BoolVar(&options.RoutineCleanup, "routine-cleanup", false, "never run gc during the load, and have cleanup start by itself every second")
	flags.Var(&length, "for", "end the load after this long")
	record := flags.String("record", "", "write every request and answer to this new file")
	check := flags.String("check", "", "only check this record")
	target := newBenchTarget(flags)
	target.settings = config.Settings{CatalogCells: 2, MaxSkew: 2 * time.Second, UploadTimeout: 5 * time.Second, PolicyDelay: time.Second}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *check != "" {
			return a.checkHistory(*check)
		}
		options.For, options.Pause = time.Duration(length), time.Duration(pause)
		if options.For > 0 && !flags.Changed("faults") {
			options.Faults = 0
		}
		if options.Clients < 2 || options.Machines < 0 || options.Faults < 0 || options.Faults == 0 && options.For == 0 {
			return vault.Errorf(vault.Invalid, "the check needs two clients or more, and --faults or --for")
		}
		if options.RoutineCleanup {
			target.settings.CleanupInterval = time.Second
		}
		if *record != "" {
			file, openErr := os.OpenFile(*record, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if openErr != nil {
				return openErr
			}
			defer func() { err = errors.Join(err, file.Close()) }()
			options.Record = file
		}
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) error {
			if options.Faults > 0 && cluster.Dev == nil {
				return errNeedsDev
			}
			result, err := history.Run(cmd.Context(), cluster, options)
			if err != nil {
				return err
			}
			return a.printHistory(result)
		})
	}
	return cmd
}

func (a *app) checkHistory(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	events, err := history.ReadRecord(file)
	if err != nil {
		return err
	}
	return a.printHistory(history.Check(events))
}

func (a *app) printHistory(r *history.Result) error {
	return errors.Join(a.print(r, func(w io.Writer) {
		var rows [][]string
		for _, verb := range slices.Sorted(maps.Keys(r.Answers)) {
			var counts []string
			for _, answer := range slices.Sorted(maps.Keys(r.Answers[verb])) {
				counts = append(counts, fmt.Sprint(r.Answers[verb][answer], " ", answer))
			}
			rows = append(rows, []string{verb, strings.Join(counts, ", ")})
		}
		human.Table(w, []string{"REQUEST", "ANSWERS"}, rows)
		rows = nil
		for _, name := range slices.Sorted(maps.Keys(r.ByFault)) {
			f, stalls := r.ByFault[name], ""
			if f.Mild {
				stalls = fmt.Sprintf("%.2f s, %.2f s", f.MedianStall, f.WorstStall)
			}
			rows = append(rows, []string{name, fmt.Sprint(f.Count), stalls})
		}
		if len(rows) > 0 {
			human.Table(w, []string{"FAULT", "COUNT", "STALL: MEDIAN, WORST"}, rows)
		}
		for _, v := range r.Violations[:min(len(r.Violations), shownViolations)] {
			human.Printf(w, "Broken: %s. %s:\n  %s\n", v.Promise, v.Why, v.Event)
		}
		human.Printf(w, "%s and %s in %.0f s: %s, %s.\n", human.Count(r.Operations, "request"), human.Count(r.Faults, "fault"), r.Seconds,
			human.Count(len(r.Violations), "violation"), human.Count(len(r.Needless), "needless error"))
	}), r.Err())
}
