package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// choice says what an ID of "latest" refers to.
type choice struct {
	client.NewestOptions
	at, alarmsSince human.Moment
	// overwrites is the place whose contents the backup is to replace, if any, and paths the chosen ones there.
	overwrites string
	paths      []string
}

const alarmsSinceUsage = "for last-normal: unusual backups from before this `TIME` were false alarms (default: 30 days before the newest)"

// sourceFlag adds the flags that go with an ID of "latest".
func sourceFlag(command *cobra.Command) *choice {
	of := new(choice)
	command.Flags().StringVar(&of.Source, "source", "", "the `NAME` of the source that \"latest\" or a prefix refers to")
	command.Flags().Var(&of.at, "at", `"latest" is the newest backup made at this time or before, such as "2027-01-05 14:30"`)
	command.Flags().Var(&of.alarmsSince, "alarms-since", alarmsSinceUsage)
	return of
}

// chosenBackup connects, and finds the backup that an argument names: a whole ID, the start of one, or "latest".
func (a *app) chosenBackup(ctx context.Context, text string, of choice) (c *client.Client, id client.BackupID, err error) {
	of.At, of.Normal, of.AlarmsSince = of.at.Last, text == client.LastNormal, of.alarmsSince.First
	if !of.Normal && !of.AlarmsSince.IsZero() {
		return nil, id, vault.Errorf(vault.Invalid, "--alarms-since goes with %q", client.LastNormal)
	}
	byID := text != client.Latest && !of.Normal
	if byID && (!of.At.IsZero() || of.Stream != "") {
		return nil, id, vault.Errorf(vault.Invalid, "%q is one backup already: to choose by time or name, give %q in its place", text, client.Latest)
	}
	if c, err = a.connect(); err != nil {
		return nil, id, err
	}
	if byID {
		resolve := c.Resolve
		if of.ToErase {
			resolve = c.ResolveToErase
		}
		id, err = resolve(ctx, text, of.Source)
		return c, id, err
	}
	newest, err := c.Newest(ctx, of.NewestOptions)
	if err != nil {
		if vault.KindOf(err) == vault.NotFound && of.Stream == "" {
			a.suggestSource(ctx, of.Source)
		}
		return c, id, err
	}
	if of.overwrites != "" {
		if err := c.CheckRollback(ctx, newest, of.overwrites, of.paths...); err != nil {
			return c, id, err
		}
	}
	if (newest.Copying || newest.Unconfirmed) && of.Stream == "" {
		a.ifUnavailable = func(ctx context.Context) { a.suggestEarlier(ctx, newest) }
	}
	if of.Normal {
		a.note("the last normal backup is %s, made %s", newest.ID, human.Time(newest.Created))
	} else {
		a.noteParked(c.NewerParkedStream(ctx, newest, of.At, of.Stream))
	}
	return c, newest.ID, nil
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
		if !l.Copying && !l.Unconfirmed && !l.Damaged {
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
