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
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

func (a *app) jobCommand() *cobra.Command {
	command := &cobra.Command{Use: "job", Short: "Say what groups of machines back up, and when"}
	add := a.adderTo(command)
	var file, sources string
	var sameData bool
	set := add("set NAME --file FILE", "Add or replace a job", "set laptops --file laptops.yaml", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			return a.setJob(ctx, c, args[0], file, sameData)
		})
	set.Flags().StringVar(&file, "file", "", "the YAML `FILE` that describes the job")
	set.Flags().BoolVar(&sameData, "same-data", false, "a changed command or image gives the same database or disk, so its backups may expire the earlier ones")
	_ = set.MarkFlagRequired("file") // it exists
	add("remove NAME", "Remove a job, and none of its backups", "remove laptops", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			return a.jobsAfter(ctx, c, c.RemoveJob(ctx, args[0]))
		})
	var of *choice
	of = sourceFlag(add("retire BACKUP", "Have the report no longer expect a job from cron, given its newest backup", "retire 5f3a9c01", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			return a.retireJob(ctx, c, args[0], *of)
		}))
	add("list", "List the jobs", "list", 0, a.listJobs)
	add("run SOURCE", "Have a machine, or all that match a pattern, run their jobs now", "run 'db-*'", 1, a.runJobs)
	add("status", "Show what each machine's agent last said", "status --source 'laptop-*'", 0,
		func(ctx context.Context, c *client.Client, _ []string) error { return a.listMachines(ctx, c, sources) },
	).Flags().StringVar(&sources, "source", "*", "only this `NAME`, or the start of several followed by *")
	return command
}

func (a *app) setJob(ctx context.Context, c *client.Client, name, file string, sameData bool) error {
	job, err := client.ReadJob(name, file)
	if err != nil {
		return err
	}
	before, _ := c.Jobs(ctx) // it serves only for advice
	set := c.SetJob
	if sameData {
		set = c.SetJobOfSameData
	}
	if err := set(ctx, job); err != nil {
		return err
	}
	if job.File != "" && !slices.ContainsFunc(before, func(old *client.Job) bool { return old.Name == name && old.File == job.File }) {
		a.note("job %s starts a new series for %s. If it replaces a job of another name or file, the old backups stay: "+
			"its own are never compared with those, and do not expire them", human.Name(name), human.Name(job.File))
	}
	if job.NeedsNewAgent() {
		a.noteOldAgents(ctx, c, job)
	}
	return a.jobsAfter(ctx, c, nil)
}

func (a *app) noteOldAgents(ctx context.Context, c *client.Client, job *client.Job) {
	machines, _ := c.Machines(ctx) // "job status" and the report name them too
	machines = slices.DeleteFunc(machines, func(m *client.Machine) bool {
		return !api.IsOldAgent(m.Release) || !policy.Matches(job.Sources, m.Source)
	})
	if len(machines) > 0 {
		a.note(`job %s does not run on %s, such as %s, until you upgrade: "every" and "days" need an agent of 0.8.0`,
			human.Name(job.Name), human.Count(len(machines), "machine"), human.Name(machines[0].Source))
	}
}

func (a *app) retireJob(ctx context.Context, c *client.Client, backup string, of choice) error {
	of.OneJob = true
	_, id, err := a.chosenBackup(ctx, backup, of)
	if err != nil {
		return err
	}
	last, err := c.RetireJob(ctx, id)
	if err != nil {
		return err
	}
	a.printDone(map[string]string{"source": last.Source, "job": last.Job, "backup": id.String()}, func(w io.Writer) {
		human.Printf(w, "The job of %s that made backup %s is retired until it makes another. Its backups stay. "+
			"The report still expects every central job.\n", human.Name(last.Source), id)
	})
	return nil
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
	for _, j := range jobs {
		if j.Lock != "" && j.Officer == "" {
			a.note("job %s locks its backups for %s, and no compliance officer is on record for that: have one set it again, or remove it",
				human.Name(j.Name), j.Lock)
		}
	}
	return a.print(jobs, func(w io.Writer) {
		var rows [][]string
		for _, j := range jobs {
			saves := cmp.Or(strings.Join(j.Paths, " "), j.Image, "the output of "+j.Command)
			parks := "no"
			if j.Park {
				parks = "yes"
			}
			rows = append(rows, []string{j.Name, strings.Join(j.Sources, " "), jobfile.ScheduleOf(j).String(), cmp.Or(j.Keep, "-"), cmp.Or(j.Lock, "-"), parks, saves})
		}
		human.Table(w, []string{"JOB", "SOURCES", "WINDOW", "KEEP", "LOCK", "PARKS", "SAVES"}, rows)
	})
}

func (a *app) runJobs(ctx context.Context, c *client.Client, args []string) error {
	request, err := c.RequestRun(ctx, args[0])
	if request == nil {
		return err
	}
	a.printDone(request, func(w io.Writer) {
		human.Printf(w, "Each agent of %s runs its jobs when it next calls. \"lockvault job status\" shows how they go.\n", human.Name(args[0]))
		if request.ID != "" {
			human.Printf(w, "Request %s expires at %s, and passes over machines that enrol from now on.\n", request.ID, human.Time(request.Expires))
		}
	})
	return err
}

func (a *app) listMachines(ctx context.Context, c *client.Client, sources string) error {
	machines, err := c.Machines(ctx)
	if err != nil {
		return err
	}
	machines = slices.DeleteFunc(machines, func(m *client.Machine) bool { return !vault.SourceMatches(sources, m.Source) })
	if err := updateParkedRuns(ctx, c, machines); err != nil {
		a.note("a run that is shown as parked may have been committed since: %v", err)
	}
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
	case j.Cause == api.CauseOldAgent:
		return j.Cause + `: "every" and "days" need release 0.8.0`
	case j.Ended.IsZero():
		return "not run yet"
	case j.Error != "":
		return j.Cause + ": " + j.Error
	}
	return cmp.Or(j.Cause, "saved")
}
