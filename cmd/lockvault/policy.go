package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const defaultKeepAll = 48 * time.Hour

func (a *app) policyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Set how long groups of sources keep and lock their backups"}
	command.AddCommand(a.policySetCommand(), a.policyPreviewCommand(),
		&cobra.Command{
			Use: "list", Short: "List the policies, and the changes that are waiting", Example: "  lockvault policy list", Args: cobra.NoArgs,
			RunE: a.withPolicies(func(_ *cobra.Command, _ []string, _ *client.Client, set *client.Policies) error {
				return a.printPolicies(set)
			}),
		},
		&cobra.Command{
			Use: "remove NAME", Short: "Remove a policy, after a delay", Example: "  lockvault policy remove laptops", Args: cobra.ExactArgs(1),
			RunE: a.withPolicies(func(command *cobra.Command, args []string, c *client.Client, set *client.Policies) error {
				return a.changePolicy(command.Context(), c, set, args[0], nil)
			}),
		},
		&cobra.Command{
			Use: "undo NAME", Short: "Withdraw a change that is still waiting", Example: "  lockvault policy undo laptops", Args: cobra.ExactArgs(1),
			RunE: a.withPolicies(func(command *cobra.Command, args []string, c *client.Client, set *client.Policies) error {
				set, err := c.UndoPolicy(command.Context(), set, args[0])
				if err != nil {
					return err
				}
				a.shown(a.printPolicies(set))
				return nil
			}),
		})
	return command
}

func (a *app) withPolicies(run func(*cobra.Command, []string, *client.Client, *client.Policies) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		set, err := c.Policies(command.Context())
		if err != nil {
			return err
		}
		return run(command, args, c, set)
	}
}

// ruleFlags adds the flags that make up a policy, and returns what reads them.
func ruleFlags(command *cobra.Command) func() *client.PolicyRules {
	var (
		flags  = command.Flags()
		rules  = new(client.PolicyRules)
		within = client.Span{Duration: defaultKeepAll}
		locks  [policy.Tiers]client.Span
	)
	flags.SortFlags = false
	flags.StringArrayVar(&rules.Sources, "sources", nil, "a source's `NAME`, or the start of several followed by *; may be repeated")
	flags.StringVar(&rules.Zone, "zone", "UTC", "the time `ZONE` in which days begin")
	flags.Var(&within, "keep-all", "keep every backup for this long")
	for i, name := range policy.TierNames {
		rules.Tiers = append(rules.Tiers, new(client.PolicyTier))
		flags.Var((*human.Number)(&rules.Tiers[i].Keep), name, "keep this `NUMBER` of "+name+" backups")
		flags.Var(&locks[i], "lock-"+name, "lock each "+name+" backup for this long")
	}
	flags.BoolVar(&rules.Critical, "critical", false, "copy these sources' newest backups first when a site is refilled")
	return func() *client.PolicyRules {
		rules.Within = int64(within.Length())
		for i, lock := range locks {
			lock = lock.Longest()
			rules.Tiers[i].LockYears, rules.Tiers[i].LockNanos = lock.Years, int64(lock.Duration)
		}
		return rules
	}
}

func (a *app) policySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME --sources PATTERN",
		Short: "Add or replace a policy, after a delay",
		Long: `Adds a policy, or replaces all of its rules. The change waits for the cluster's policy
delay, in which "policy preview" shows what it will do and "policy undo" withdraws it.

Each day, week, month or year is represented by its first complete backup. A source's
newest backup and its newest whole one are always kept.`,
		Example: `  lockvault policy set laptops --sources 'laptop-*' --daily 14 --monthly 6
  lockvault policy set records --sources 'db-*' --zone Europe/London --daily 35 --lock-monthly 7y`,
		Args: cobra.ExactArgs(1),
	}
	rules := ruleFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("sources"))
	// A policy that only locks, or says nothing, would expire all else after two days.
	command.MarkFlagsOneRequired(append([]string{"keep-all"}, policy.TierNames[:]...)...)
	command.RunE = a.withPolicies(func(command *cobra.Command, args []string, c *client.Client, set *client.Policies) error {
		return a.changePolicy(command.Context(), c, set, args[0], rules())
	})
	return command
}

// changePolicy counts what a change would do before it asks for it.
func (a *app) changePolicy(ctx context.Context, c *client.Client, set *client.Policies, name string, rules *client.PolicyRules) error {
	draft := set.CloneVT()
	if err := draft.Propose(name, &policy.Pending{Rules: rules}); err != nil {
		return err
	}
	var expired, locked int
	for effect, err := range c.PreviewPolicies(ctx, draft) {
		if err != nil {
			return err
		}
		if !effect.Expires.IsZero() {
			expired++
		}
		if !effect.LockedUntil.IsZero() {
			locked++
		}
	}
	set, err := c.SetPolicy(ctx, set, name, rules)
	if err != nil {
		return err
	}
	a.note(`the policies would then expire %s and lock %d: see "policy preview", or stop the change with "policy undo"`, human.Count(expired, "backup"), locked)
	a.shown(a.printPolicies(set))
	return nil
}

func (a *app) policyPreviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preview [NAME --sources PATTERN]",
		Short: "Show what the policies would expire and lock",
		Long: `Shows what the policies will expire and lock once the waiting changes take effect.
With a name and rules, it shows the same as if "policy set" had been given them. It changes nothing.`,
		Example: `  lockvault policy preview
  lockvault policy preview laptops --sources 'laptop-*' --daily 7`,
		Args: cobra.MaximumNArgs(1),
	}
	rules := ruleFlags(command)
	command.RunE = a.withPolicies(func(command *cobra.Command, args []string, c *client.Client, set *client.Policies) error {
		if (len(args) == 1) != command.Flags().Changed("sources") {
			return vault.Errorf(vault.Invalid, "give both a policy's name and its --sources, or neither")
		}
		if len(args) == 1 {
			if err := set.Propose(args[0], &policy.Pending{Rules: rules()}); err != nil {
				return err
			}
		}
		var unthinned []*client.Unthinned
		effects := c.ExplainPolicies(command.Context(), set, func(u *client.Unthinned) { unthinned = append(unthinned, u) })
		err := printRows(a, effects, newEffectRow,
			fmt.Sprintf(effectColumns, "ID", "CREATED", "WOULD EXPIRE FROM", "WOULD LOCK UNTIL", "SOURCE"), "No backup would be expired or locked.")
		for _, u := range unthinned {
			a.noteUnthinned(u)
		}
		return err
	})
	return command
}

func (a *app) noteUnthinned(u *client.Unthinned) {
	if u.Alone > 0 {
		a.note("%s of %s stay until they are erased, since no other backup has the same name and job. "+
			"To have such backups thinned, use one name, or write the time in it as in 2027-01-08T23-30-05",
			human.Count(u.Alone, "backup"), human.Name(u.Source))
	}
	if u.Unwitnessed > 0 {
		a.note("the policies keep %s of %s beyond their rules, since no later backup is known to have the same command, disks, named folders "+
			"and readable files, and to be newer for certain. Erase any whose files are gone for good",
			human.Count(u.Unwitnessed, "backup"), human.Name(u.Source))
	}
	if u.Unidentified > 0 {
		a.note(`%s of %s may be of different jobs, and none expires until just after "lockvault upgrade finish", when their jobs have been read`,
			human.Count(u.Unidentified, "backup"), human.Name(u.Source))
	}
}

const effectColumns = "%-32s  %-19s  %-19s  %-19s  %s"

type effectRow struct {
	*listingJSON
	WouldExpire    *time.Time `json:"would_expire_from"`
	WouldLockUntil *time.Time `json:"would_lock_until"`

	effect *client.PolicyEffect
}

func newEffectRow(e *client.PolicyEffect) fmt.Stringer {
	return effectRow{listingAsJSON(e.Backup), dateOrNull(e.Expires), dateOrNull(e.LockedUntil), e}
}

func (r effectRow) String() string {
	return fmt.Sprintf(effectColumns, r.ID, human.Time(r.Created.Time), human.Time(r.effect.Expires), human.Time(r.effect.LockedUntil),
		human.Name(r.Source)+remarks(r.listing))
}

type policyJSON struct {
	Name    string       `json:"name"`
	Rules   *rulesJSON   `json:"rules"`
	Pending *pendingJSON `json:"pending"`
}

type pendingJSON struct {
	Rules     *rulesJSON `json:"rules"`
	By        string     `json:"by"`
	NotBefore time.Time  `json:"not_before"`
}

type rulesJSON struct {
	Sources  []string          `json:"sources"`
	Zone     string            `json:"zone"`
	KeepAll  string            `json:"keep_all"`
	Keep     map[string]uint32 `json:"keep"`
	Lock     map[string]string `json:"lock"`
	Critical bool              `json:"critical,omitempty"`
}

func rulesAsJSON(r *client.PolicyRules) *rulesJSON {
	if r == nil {
		return nil
	}
	out := &rulesJSON{r.Sources, r.Zone, human.SpanText(0, time.Duration(r.Within)), map[string]uint32{}, map[string]string{}, r.Critical}
	for i, tier := range r.Tiers {
		if out.Keep[policy.TierNames[i]] = tier.Keep; tier.Locks() {
			out.Lock[policy.TierNames[i]] = human.SpanText(tier.LockYears, time.Duration(tier.LockNanos))
		}
	}
	return out
}

func (a *app) printPolicies(set *client.Policies) error {
	all := []policyJSON{}
	var rows [][]string
	for _, p := range set.Policies {
		entry := policyJSON{Name: p.Name, Rules: rulesAsJSON(p.Rules)}
		if p.Rules != nil {
			rows = append(rows, []string{p.Name, "now", p.Rules.Summary(human.SpanText)})
		}
		if p.Pending != nil {
			entry.Pending = &pendingJSON{rulesAsJSON(p.Pending.Rules), p.Pending.By, time.UnixMilli(p.Pending.NotBefore).UTC()}
			rows = append(rows, []string{p.Name, human.Time(entry.Pending.NotBefore), p.Pending.Rules.Summary(human.SpanText)})
		}
		all = append(all, entry)
	}
	return a.print(all, func(w io.Writer) {
		if len(rows) == 0 {
			human.Printf(w, "No policies: a backup without --keep stays until it is erased.\n")
			return
		}
		human.Table(w, []string{"POLICY", "FROM", "RULES"}, rows)
	})
}
