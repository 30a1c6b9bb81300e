//go:build !client

package main

import (
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) secretCommand() *cobra.Command {
	command := &cobra.Command{Use: "secret", Short: "Change the master secret"}
	command.AddCommand(a.rotateCommand())
	return command
}

func (a *app) rotateCommand() *cobra.Command {
	var secretsPath string
	var dryRun bool
	options := client.RotateOptions{Progress: func(text string) { a.note("%s", human.Line(text)) }}
	command := &cobra.Command{
		Use: "rotate --secrets FILE", Short: "Replace the master secret while the cluster runs", Args: cobra.NoArgs,
		Long: `Replace the master secret while the cluster runs, so that an old copy of the secrets opens nothing.

It first lists the credentials and S3 keys that must be issued again, and on a terminal asks. Enrolled machines and people go on.
It needs the admin role, every node of both sites, and an officer's approval once there has been one.

FILE gets the new secret before any node does, and loses the old one once every backup's key is wrapped anew.
The cluster does that by itself. If the command ends sooner, repeat it with the same file.`,
		Example: `  lockvault secret rotate --secrets secrets.json --dry-run
  lockvault secret rotate --secrets secrets.json`,
	}
	flags := command.Flags()
	flags.StringVar(&secretsPath, "secrets", "", "the cluster's secrets `FILE`")
	flags.StringArrayVar(&options.Keep, "keep", nil, "let the credential of this `NAME` or serial go on, with all that was issued through it")
	flags.StringVar(&options.FromNode, "from-node", "", "if the newest secrets are lost: make do with older ones and this node's config `FILE`")
	// Gains a look at the list before anything ends (not measured). Off, since it changes nothing. Turn it on before each rotation. See journal/master-secret.md.
	flags.BoolVar(&dryRun, "dry-run", false, "only list what would have to be issued again")
	// See client.RotateOptions for what it gains, why it is off and when to turn it on, and journal/master-secret.md.
	flags.BoolVar(&options.NoWait, "no-wait", false, "return once the old secret opens no door")
	yes := yesFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if secretsPath == "" {
			return vault.Errorf(vault.Invalid, "give --secrets")
		}
		ctx := command.Context()
		unlock, err := a.lockSecrets(ctx, secretsPath)
		if err != nil {
			return err
		}
		defer unlock()
		c, err := a.connect()
		if err != nil {
			return err
		}
		if dryRun {
			plan, err := c.PlanRotation(ctx, options.Keep)
			if err != nil {
				return err
			}
			return a.print(plan, func(w io.Writer) { printRotationPlan(w, plan) })
		}
		var result struct {
			*client.Rotation
			*client.RotationPlan
		}
		options.Planned = func(plan *client.RotationPlan) error {
			result.RotationPlan = plan
			if printRotationPlan(a.stderr, plan); *yes || !human.IsTerminal(a.stdin) {
				return nil
			}
			return a.confirm(ctx, "Change the master secret, and end what is listed")
		}
		if result.Rotation, err = c.RotateSecret(ctx, secretsPath, options); err != nil {
			return err
		}
		return a.print(result, func(w io.Writer) {
			if result.Complete {
				human.Printf(w, "The master secret has been replaced. The old one opens no door and no backup on the disks, and has left the file.\n")
			} else {
				human.Printf(w, "The old master secret opens no door. It opens the disks until lockvault status says that the change is complete: then repeat this command.\n")
			}
			if result.Resumed {
				human.Printf(w, "This run drew no secret, and went on with an earlier run's. "+
					"If the file was copied since that one began, rotate again once this change is complete.\n")
			}
			human.Printf(w, "Put %s in both safe places now: the older copies lack the new secret.\n", human.Line(secretsPath))
		})
	}
	return command
}

func printRotationPlan(w io.Writer, plan *client.RotationPlan) {
	var rows [][]string
	add := func(outcome string, fates []client.Fate) {
		for _, f := range fates {
			rows = append(rows, []string{human.Name(f.Name), f.Serial, strings.Join(f.Roles, ","), outcome, human.Line(f.Why)})
		}
	}
	add("ends", plan.Ending)
	add("may end", plan.Doubtful)
	add("goes on", plan.Staying)
	for _, name := range plan.S3Keys {
		rows = append(rows, []string{human.Name(name), "", "S3 key", "ends", "the old secret opens it"})
	}
	if len(rows) > 0 {
		human.Table(w, []string{"NAME", "SERIAL", "ROLES", "OUTCOME", "WHY"}, rows)
	}
	if plan.Unlisted > 0 {
		human.Printf(w, "Not listed: %s.\n", human.Count(plan.Unlisted, "more credential"))
	}
	human.Printf(w, "Enrolled machines that go on: %d. Any credential from the secrets file that the cluster has no record of ends.\n", plan.Machines)
}
