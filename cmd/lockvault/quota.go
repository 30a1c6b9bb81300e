package main

import (
	"context"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// clientRun is a subcommand that needs a client.
type clientRun = func(ctx context.Context, c *client.Client, args []string) error

// adderTo returns what gives a command such a subcommand, with so many arguments.
func (a *app) adderTo(parent *cobra.Command) func(use, short, example string, args int, run clientRun) *cobra.Command {
	return func(use, short, example string, args int, run clientRun) *cobra.Command {
		command := &cobra.Command{
			Use: use, Short: short, Example: "  lockvault " + parent.Use + " " + example, Args: cobra.ExactArgs(args),
			RunE: func(command *cobra.Command, args []string) error {
				c, err := a.connect()
				if err != nil {
					return err
				}
				return run(command.Context(), c, args)
			},
		}
		parent.AddCommand(command)
		return command
	}
}

func (a *app) quotaCommand() *cobra.Command {
	command := &cobra.Command{Use: "quota", Short: "Limit how much each source may store"}
	add := a.adderTo(command)
	add("set PATTERN SIZE", "Give each source that matches a quota of its own", "set 'laptop-*' 2TiB", 2, a.setQuota)
	add("remove PATTERN", "Remove a quota", "remove 'laptop-*'", 1, a.removeQuota)
	add("list", "List the quotas", "list", 0, a.listQuotas)
	add("show SOURCE", "Show how much of its quota a source uses, or each that matches a pattern", "show laptop-0042", 1, a.showUsage)
	return command
}

func (a *app) setQuota(ctx context.Context, c *client.Client, args []string) error {
	var size human.Size
	if err := size.Set(args[1]); err != nil || size == 0 {
		return vault.Errorf(vault.Invalid, "%q is not a size above zero, such as 500GiB", args[1])
	}
	if err := c.SetQuota(ctx, client.Quota{Sources: args[0], Bytes: uint64(size)}); err != nil {
		return err
	}
	a.shown(a.listQuotas(ctx, c, nil))
	return nil
}

func (a *app) removeQuota(ctx context.Context, c *client.Client, args []string) error {
	if err := c.RemoveQuota(ctx, args[0]); err != nil {
		return err
	}
	a.shown(a.listQuotas(ctx, c, nil))
	return nil
}

func (a *app) listQuotas(ctx context.Context, c *client.Client, _ []string) error {
	quotas, err := c.Quotas(ctx)
	if err != nil {
		return err
	}
	return a.print(quotas, func(w io.Writer) {
		if len(quotas) == 0 {
			human.Printf(w, "No quotas.\n")
			return
		}
		var rows [][]string
		for _, q := range quotas {
			rows = append(rows, []string{q.Sources, human.Bytes(q.Bytes)})
		}
		human.Table(w, []string{"SOURCES", "QUOTA FOR EACH"}, rows)
	})
}

func (a *app) showUsage(ctx context.Context, c *client.Client, args []string) error {
	if api.IsSourcePattern(args[0]) {
		return a.showUsages(ctx, c, args[0])
	}
	used, err := c.Usage(ctx, args[0])
	if err != nil {
		return err
	}
	return a.print(used, func(w io.Writer) {
		quota := "no quota"
		if used.Quota > 0 {
			quota = "a quota of " + human.Bytes(used.Quota)
		}
		human.Printf(w, "%s is charged %s for %s, and has %s.\n", human.Name(args[0]), human.Bytes(used.Bytes), human.Count(used.Backups, "backup"), quota)
	})
}

func (a *app) showUsages(ctx context.Context, c *client.Client, pattern string) error {
	all, err := c.Usages(ctx, pattern)
	if err != nil {
		return err
	}
	return a.print(all, func(w io.Writer) {
		var rows [][]string
		for _, used := range all {
			quota := "none"
			if used.Quota > 0 {
				quota = human.Bytes(used.Quota)
			}
			rows = append(rows, []string{used.Source, human.Bytes(used.Bytes), strconv.FormatUint(used.Backups, 10), quota})
		}
		human.Table(w, []string{"SOURCE", "CHARGED", "BACKUPS", "QUOTA"}, rows)
	})
}
