package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) recoverCommand() *cobra.Command {
	var options client.RecoverOptions
	var rehearse bool
	var at, job string
	command := &cobra.Command{
		Use:   "recover PLAN",
		Short: "Bring back many sources by a plan, or rehearse that",
		Long: `Restores all that PLAN names, the critical sources first, and ends with a table of what
came back. If it is interrupted, the same command carries on. A plan is a YAML file:

  at: 2027-01-04 18:00+01:00  # the newest backups up to then (default: the newest)
  deadline: 1h                # for the critical sources
  restore:
    - sources: [records-db, 'pacs-*']
      to: /srv/recovered/{source}
      critical: true
    - sources: 'web*'
      to: /srv/recovered/{source}

A step may also have job, at, paths, overwrite, delete and numeric-owner, as "restore" does.
A source that has several jobs needs a step for each. --job is for the steps that name none.`,
		Example: `  lockvault recover outage.yaml --rehearse --site west
  lockvault recover outage.yaml
  lockvault recover outage.yaml --only web17`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	// Gains proof that a plan would meet its deadline (not measured). Off, since it restores nothing. Turn it on when testing a plan before
	// an outage. See journal/outage-day.md.
	flags.BoolVar(&rehearse, "rehearse", false, "read and verify everything from one site, write nothing, and say whether the deadline would be met")
	flags.StringArrayVar(&options.Only, "only", nil, "run only the part of the source with this `NAME`; may be repeated")
	flags.StringVar(&at, "at", "", "take the newest backups up to this `TIME`, whatever the plan says")
	jobFlag(command, &job)
	withoutCasesFlag(command, &options.WithoutCases)
	// Gains a recovery to before an attack, whenever it reached each source. Off, since it passes over newer backups. Turn it on after
	// ransomware. See journal/ransomware.md.
	lastNormal := flags.Bool("last-normal", false, "take each source's last backup before any unusual one")
	alarmsSince := flags.String("alarms-since", "", alarmsSinceUsage)
	// Gains a fresh choice of backups (not measured). Off, since it restores again over sources that are back in use. Turn it on when an
	// earlier try chose wrongly. See journal/bugs/C9-recover-rolled-back-live-source.md.
	flags.BoolVar(&options.Restart, "restart", false, "forget earlier tries, and choose the backups anew")
	// Gains a rollback to backups that lack a full record of what they left out (not measured). Off, since it can delete files that were only
	// excluded. Turn it on when a dry run of the restore shows nothing that must stay. See
	// journal/bugs/C3-delete-removed-what-was-left-out.md.
	yes := flags.Bool("yes", false, `let "delete" go by backups that have no full record of what they left out, and work in folders that are no copies of them`)
	command.RunE = func(command *cobra.Command, args []string) error {
		plan, err := client.ReadRecoveryPlan(args[0])
		if err != nil {
			return err
		}
		if flags.Changed("at") {
			var moment human.Moment
			if err := moment.Set(at); err != nil {
				return vault.Errorf(vault.Invalid, "--at: %v", err)
			}
			plan.SetTime(at, moment.Last)
		}
		plan.SetJob(job)
		if err := setLastNormal(plan, *lastNormal, *alarmsSince); err != nil {
			return err
		}
		c, err := a.connect()
		if err != nil {
			return err
		}
		if rehearse {
			return a.rehearse(command.Context(), c, plan, options)
		}
		options.AnyFolder = *yes
		options.Confirm = func(s client.RecoveredSource) error {
			if *yes {
				return nil
			}
			return vault.Errorf(vault.Failed, "backup %s has no full record of what it left out: see \"restore --delete --dry-run\", then give --yes", s.Backup.ID)
		}
		if options.Journal, options.OtherJournals, err = journalsOf(args[0], append([]string{c.OwnSource()}, options.Only...)); err != nil {
			a.note("warning: this recovery cannot be carried on if it is interrupted: %v", err)
		}
		return a.recover(command.Context(), c, plan, options)
	}
	return command
}

func setLastNormal(plan *client.RecoveryPlan, wanted bool, alarmsSince string) error {
	var since human.Moment
	if alarmsSince != "" {
		if !wanted {
			return vault.Errorf(vault.Invalid, "--alarms-since goes with --last-normal")
		}
		if err := since.Set(alarmsSince); err != nil {
			return vault.Errorf(vault.Invalid, "--alarms-since: %v", err)
		}
	}
	if wanted {
		plan.SetLastNormal(alarmsSince, since.First)
	}
	return nil
}

// journalsOf returns where a recovery of these sources' part of a plan is remembered, and the folder of all journals.
// A run that finishes removes its journal, so those with other parts, by flag or by credential, must not have the same.
func journalsOf(plan string, only []string) (own, folder string, err error) {
	if plan, err = filepath.Abs(plan); err != nil {
		return "", "", err
	}
	state, err := stateFolder()
	if err != nil {
		return "", "", err
	}
	folder = filepath.Join(state, "recoveries")
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q", plan, slices.Sorted(slices.Values(only))))
	return filepath.Join(folder, fmt.Sprintf("%x", name[:16])), folder, nil
}

func (a *app) recover(ctx context.Context, c *client.Client, plan *client.RecoveryPlan, options client.RecoverOptions) error {
	stop := a.watchRecovery(&options, "Restoring")
	result, err := c.Recover(ctx, plan, options)
	if stop(); result == nil {
		return err
	}
	if result.Unsearched != nil {
		a.note("sources that have only parked backups may be missing, since a site cannot list those: %v", result.Unsearched)
	}
	if result.Unremembered != nil {
		a.note("warning: the journal of this recovery could not be kept: %v", result.Unremembered)
	}
	a.notePassedOver(result)
	for _, s := range result.Sources {
		a.noteOpenCases(human.Name(s.Source), s.OpenCases)
		if s.LeftOut > 0 {
			a.note("left out %s of %s, which erasure requests cover", human.Count(s.LeftOut, "file"), human.Name(s.Source))
		}
		if s.CasesUnknown != nil {
			a.note("could not check %s against the open erasure requests: %v", human.Name(s.Source), s.CasesUnknown)
		}
	}
	out := recoveryAsJSON(result)
	a.printDone(out, func(w io.Writer) {
		printRecovery(w, result, "restored", true)
		human.Printf(w, "\n%d of %s came back, with %s, in %v.\n", out.Recovered, human.Count(len(out.Sources), "source"), human.Bytes(out.Bytes), rounded(result.Took))
		if result.Sources[0].Critical && ctx.Err() == nil {
			human.Printf(w, "The critical ones had ended after %v, of the %v allowed.\n", rounded(result.DueTook), result.Deadline)
		}
	})
	if err != nil {
		return fmt.Errorf("%w; %s", err, adviceAfter(result))
	}
	return nil
}

// adviceAfter says what to do about an unfinished recovery. A repeat keeps to the backups that were chosen, so it cannot get past a damaged one.
func adviceAfter(r *client.Recovery) string {
	const repeat = "run the same command again to carry on"
	const chooseAnother = `a repeat takes the same damaged backup, so restore an earlier one by its ID, or give its step an earlier "at"`
	const mend = "mend the plan, and "
	damaged, refused, others := false, false, false
	for _, s := range r.Sources {
		if client.KindOf(s.Err) == client.Damaged {
			damaged = true
		} else if s.State != client.Recovered {
			others, refused = true, refused || client.KindOf(s.Err) == client.Invalid
		}
	}
	next := repeat
	if refused {
		next = mend + repeat
	}
	switch {
	case !damaged:
		return next
	case others:
		return chooseAnother + "; for the other sources, " + next
	}
	return chooseAnother
}

func (a *app) rehearse(ctx context.Context, c *client.Client, plan *client.RecoveryPlan, options client.RecoverOptions) error {
	stop := a.watchRecovery(&options, "Reading")
	result, err := c.Rehearse(ctx, plan, options)
	if stop(); result == nil {
		return err
	}
	if result.Unrecorded != nil {
		a.note("the cluster's status does not show this rehearsal: %v", result.Unrecorded)
	}
	a.notePassedOver(result.Recovery)
	out, r := recoveryAsJSON(result.Recovery), result.Result
	out.Rehearsal = r
	return cmp.Or(err, a.print(out, func(w io.Writer) {
		printRecovery(w, result.Recovery, "verified", false)
		human.Printf(w, "\nRead and verified %s from %s in %v, and wrote nothing.\n%s.\nThe limit was %s.\n",
			human.Bytes(r.Bytes), human.Name(r.Site), rounded(result.Took), r.Verdict(), human.Line(r.Limit))
	}))
}

func (a *app) notePassedOver(r *client.Recovery) {
	for _, s := range r.Sources {
		if s.Beside != nil && s.State == client.Recovered {
			a.note("%s has also saved other paths%s, last in backup %s of %s; if you need those too, add a step with \"job\" or \"saved\" for each",
				human.Name(s.Source), someOf(s.Omitted), s.Beside.ID, human.Time(s.Beside.Created))
		}
		if s.Fuller != nil && s.State == client.Recovered {
			a.note("%s's backup leaves out files that backup %s of %s may have; if you need those files too, restore them from that one",
				human.Name(s.Source), s.Fuller.ID, human.Time(s.Fuller.Created))
		}
		a.noteParked(s.Parked)
	}
}

// someOf lists the first few of some paths in brackets.
func someOf(paths []string) string {
	const most = 10
	var shown []string
	for _, path := range paths[:min(len(paths), most)] {
		shown = append(shown, showPath(path))
	}
	if len(paths) > most {
		shown = append(shown, "and more")
	}
	if shown == nil {
		return ""
	}
	return " (" + strings.Join(shown, ", ") + ")"
}

func rounded(d time.Duration) time.Duration { return d.Round(time.Second / 10) }
