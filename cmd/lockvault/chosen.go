package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// choice says what an ID of "latest" refers to.
type choice struct {
	client.NewestOptions
	at, alarmsSince human.Moment
	// paths are those that the command will read, if not all.
	paths []string
}

const jobUsage = "take only backups of this `JOB`: its name, the ID of any of its backups, a path or stream that it saves, or \"" + client.FullestJob + "\""

const alarmsSinceUsage = "for last-normal: unusual backups from before this `TIME` were false alarms (default: 30 days before the newest)"

// sourceFlag adds the flags that go with an ID of "latest".
func sourceFlag(command *cobra.Command) *choice {
	of := new(choice)
	command.Flags().StringVar(&of.Source, "source", "", "the `NAME` of the source that \"latest\" or a prefix refers to")
	jobFlag(command, &of.Job)
	command.Flags().Var(&of.at, "at", `"latest" is the newest backup made at this time or before, such as "2027-01-05 14:30"`)
	command.Flags().Var(&of.alarmsSince, "alarms-since", alarmsSinceUsage)
	return of
}

// jobFlag adds --job. An empty value is refused, since an unset variable would otherwise stand for any job.
func jobFlag(command *cobra.Command, into *string) {
	command.Flags().Func("job", jobUsage, func(job string) error {
		if job == "" {
			return errors.New("name the job")
		}
		*into = job
		return nil
	})
}

// isRelative reports whether an argument is "latest" or "last-normal".
func isRelative(text string) bool { return text == client.Latest || text == client.LastNormal }

// options takes the argument that the flags go with.
func (of choice) options(text string) client.NewestOptions {
	of.At, of.Normal, of.AlarmsSince = of.at.Last, text == client.LastNormal, of.alarmsSince.First
	return of.NewestOptions
}

// chosenBackup connects, and finds the backup that an argument names: a whole ID, the start of one, "latest" or "last-normal".
func (a *app) chosenBackup(ctx context.Context, text string, of choice) (c *client.Client, id client.BackupID, err error) {
	of.NewestOptions = of.options(text)
	if !of.Normal && !of.AlarmsSince.IsZero() {
		return nil, id, vault.Errorf(vault.Invalid, "--alarms-since goes with %q", client.LastNormal)
	}
	if !isRelative(text) && (!of.At.IsZero() || of.Stream != "" || of.Job != "") {
		return nil, id, vault.Errorf(vault.Invalid, "%q is one backup already: to choose by time, name or job, give %q in its place", text, client.Latest)
	}
	if c, err = a.connect(); err != nil {
		return nil, id, err
	}
	switch {
	case isRelative(text):
		id, err = a.chooseRelative(ctx, of)
	case of.ToErase:
		id, err = c.ResolveToErase(ctx, text, of.Source)
	default:
		id, err = c.Resolve(ctx, text, of.Source)
	}
	return c, id, err
}

// chooseRelative finds "latest" or "last-normal", and says what it has passed over.
func (a *app) chooseRelative(ctx context.Context, of choice) (none client.BackupID, _ error) {
	chosen, err := a.client.Choose(ctx, of.NewestOptions)
	if err != nil {
		if vault.KindOf(err) == vault.NotFound && of.Stream == "" {
			a.suggestSource(ctx, of.Source)
		}
		return none, err
	}
	backup := chosen.Backup
	a.advise = func(ctx context.Context, err error) { a.adviseOn(ctx, chosen, of, err) }
	if of.Normal {
		a.noteNormal(chosen)
	} else {
		a.noteParked(a.client.NewerParkedStream(ctx, backup, of.At, of.Stream))
	}
	a.noteOtherJobs(chosen)
	return backup.ID, nil
}

func (a *app) noteNormal(chosen *client.Choice) {
	a.note("the last normal backup is %s, made %s", chosen.Backup.ID, human.Time(chosen.Backup.Created))
	if chosen.BeforeEdit {
		a.note("the job had other paths or exclusions then")
	}
	if l := chosen.Later; l != nil {
		a.note("backup %s of %s also came before the alarm, but the attack may have begun by then", l.ID, human.Time(l.Created))
	}
	if l := chosen.Doubt; l != nil {
		a.note("backup %s of %s is doubtful", l.ID, human.Time(l.Created))
	}
}

// noteOtherJobs says which job a chosen backup is of, if the flags leave others.
func (a *app) noteOtherJobs(chosen *client.Choice) {
	if chosen.OthersUnknown != nil {
		a.note("the source may have other jobs, which could not be listed: %v", chosen.OthersUnknown)
	}
	var besides []string
	if len(chosen.Matching) > 0 {
		besides = append(besides, "the source has other jobs, which --job chooses: "+client.DescribeAll(chosen.Matching))
	}
	if l := chosen.Fuller; l != nil && !slices.Contains(chosen.Matching, l) {
		besides = append(besides, fmt.Sprintf("it leaves out files that backup %s of %s may have", l.ID, human.Time(l.Created)))
	}
	if besides != nil {
		a.note("taking %s; %s", chosen.Backup.Describe(), strings.Join(besides, "; "))
	}
}

// adviseOn follows a command that has failed with a chosen backup.
func (a *app) adviseOn(ctx context.Context, chosen *client.Choice, of choice, err error) {
	backup := chosen.Backup
	switch kind := vault.KindOf(err); {
	case kind == vault.Unavailable && (backup.Copying || backup.Unconfirmed) && of.Stream == "":
		a.suggestEarlier(ctx, backup)
	case kind == vault.NotFound && len(of.paths) > 0:
		others := chosen.Others
		if chosen.Fuller != nil {
			others = append(others, chosen.Fuller)
		}
		if l := a.client.FirstWith(ctx, others, of.paths...); l != nil {
			a.note("another job has that: give --job %s", l.ID)
		}
	}
}

func (a *app) noteParked(l *client.Listing) {
	if l != nil {
		a.note("%s has a newer backup that is only parked: %s, made %s", human.Name(l.Source), l.ID, human.Time(l.Created))
	}
}

// suggestEarlier follows a failure to read a backup that the site has yet to copy, or is removing. "latest" never passes over one.
func (a *app) suggestEarlier(ctx context.Context, newest *client.Listing) {
	var readable *client.Listing
	for l, err := range a.client.List(ctx, newest.Source) {
		if err != nil || l.ID == newest.ID {
			break
		}
		if l.SameLine(newest) && !l.Copying && !l.Unconfirmed && !l.Damaged {
			readable = l
		}
	}
	if newest.Copying {
		a.note("backup %s is saved at the other site, and this one has yet to copy it", newest.ID)
	}
	if readable != nil {
		a.note("the newest that this site has whole is %s, made %s", readable.ID, human.Time(readable.Created))
	}
}

// suggestSource follows a search for a source that has found nothing.
func (a *app) suggestSource(ctx context.Context, name string) {
	if similar := a.client.SimilarSource(ctx, name); similar != "" {
		a.note("did you mean the source %q?", similar)
	}
}
