package main

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) jobCommand() *cobra.Command {
	command := &cobra.Command{Use: "job", Short: "Say what groups of machines back up, and when"}
	add := a.adderTo(command)
	var file, sources string
	set := add("set NAME --file FILE", "Add or replace a job", "set laptops --file laptops.yaml", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			job, err := client.ReadJob(args[0], file)
			if err == nil {
				err = c.SetJob(ctx, job)
			}
			return a.jobsAfter(ctx, c, err)
		})
	set.Flags().StringVar(&file, "file", "", "the YAML `FILE` that describes the job")
	_ = set.MarkFlagRequired("file") // it exists
	add("remove NAME", "Remove a job, and none of its backups", "remove laptops", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			return a.jobsAfter(ctx, c, c.RemoveJob(ctx, args[0]))
		})
	add("list", "List the jobs", "list", 0, a.listJobs)
	add("run SOURCE", "Have a machine run its jobs now", "run laptop-0042", 1, a.runJobs)
	add("status", "Show what each machine's agent last said", "status --source 'laptop-*'", 0,
		func(ctx context.Context, c *client.Client, _ []string) error { return a.listMachines(ctx, c, sources) },
	).Flags().StringVar(&sources, "source", "*", "only this `NAME`, or the start of several followed by *")
	return command
}

// jobsAfter lists the jobs, unless a change to them has failed.
func (a *app) jobsAfter(ctx context.Context, c *client.Client, err error) error {
	if err == nil {
		a.shown(a.listJobs(ctx, c, nil))
	}
	return err
}

func (a *app) listJobs(ctx context.Context, c *client.Client, _ []string) error {
	jobs, err := c.Jobs(ctx)
	if err != nil {
		return err
	}
	return a.print(jobs, func(w io.Writer) {
		var rows [][]string
		for _, j := range jobs {
			saves := cmp.Or(strings.Join(j.Paths, " "), j.Image, "the output of "+j.Command)
			rows = append(rows, []string{j.Name, strings.Join(j.Sources, " "), j.Window, cmp.Or(j.Keep, "-"), cmp.Or(j.Lock, "-"), saves})
		}
		human.Table(w, []string{"JOB", "SOURCES", "WINDOW", "KEEP", "LOCK", "SAVES"}, rows)
	})
}

func (a *app) runJobs(ctx context.Context, c *client.Client, args []string) error {
	if err := c.RunJobs(ctx, args[0]); err != nil {
		return err
	}
	a.printDone(map[string]string{"source": args[0]}, func(w io.Writer) {
		human.Printf(w, "%s runs its jobs when its agent next calls. \"lockvault job status\" shows how they go.\n", human.Name(args[0]))
	})
	return nil
}

func (a *app) listMachines(ctx context.Context, c *client.Client, sources string) error {
	machines, err := c.Machines(ctx)
	if err != nil {
		return err
	}
	machines = slices.DeleteFunc(machines, func(m *client.Machine) bool { return !vault.SourceMatches(sources, m.Source) })
	return a.print(machines, func(w io.Writer) {
		var rows [][]string
		for _, m := range machines {
			if len(m.Jobs) == 0 {
				rows = append(rows, []string{m.Source, m.Release, human.Time(m.LastContact), "-", "-", "no job"})
			}
			for _, j := range m.Jobs {
				rows = append(rows, []string{m.Source, m.Release, human.Time(m.LastContact), j.Job, human.Time(j.Ended), standing(j)})
			}
		}
		human.Table(w, []string{"SOURCE", "RELEASE", "LAST CONTACT", "JOB", "LAST RUN", "STATE"}, rows)
	})
}

func standing(j client.JobState) string {
	switch {
	case j.Running:
		return "running, at " + human.Bytes(j.DoneBytes)
	case j.Ended.IsZero():
		return "not run yet"
	case j.Error != "":
		return j.Cause + ": " + j.Error
	}
	return cmp.Or(j.Cause, "saved")
}
