//go:build !client

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

const (
	defaultTokenLife    = 7 * 24 * time.Hour
	defaultRecoveryLife = 24 * time.Hour
	// registerPatience is how long issue --secrets, which needs no cluster, waits to tell one.
	registerPatience = 3 * time.Second
)

func (a *app) credentialCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credential",
		Short: "Invite machines and people, and list or revoke their credentials",
		Long: `Invites machines and people, and lists or revokes their credentials. The roles are:

  source      adds and restores its own backups
  restore     lists and restores any backup, or those of --source
  compliance  locks, holds and erases
  auditor     reads listings, reports and the audit trail
  admin       runs the cluster, its policies and its credentials`,
		Example: `  lockvault credential invite laptop-17 > laptop-17.token
  lockvault credential revoke laptop-17`,
	}
	command.AddCommand(a.inviteCommand(), a.issueCommand(), a.listCredentialsCommand(), a.revokeCommand(), a.resumeCommand())
	return command
}

// grantFlags are what a new credential may do.
type grantFlags struct {
	roles    []string
	source   string
	recovery bool
	validFor human.Duration
	maxLock  string
}

func (g *grantFlags) addTo(command *cobra.Command) {
	command.Flags().StringSliceVar(&g.roles, "role", []string{"source"}, "a `ROLE`: source, restore, compliance, auditor or admin; may be repeated")
	command.Flags().StringVar(&g.source, "source", "", "the source `NAME` to act for or to restore, or the start of several followed by *, or * for all (default: the credential's name, or all for the restore role)")
	command.Flags().StringVar(&g.maxLock, "max-lock", "", "the longest lock `DUR` that the machine may ask for, or 0s for none (default: the cluster's limit)")
	// Gains a credential while a site is down (not measured). Off, since it is short-lived and only restores. Turn it on when a machine must
	// be restored during an outage. See journal/outage-day.md.
	command.Flags().BoolVar(&g.recovery, "recovery", false, "only to restore one source, for a short time; this works while a site is down")
	command.Flags().Var(&g.validFor, "valid-for", "how long a token can be used (default 7d), or a recovery credential and its token (default 24h)")
}

// explain adds to the failure of an ordinary credential what can be had in its place.
func (g *grantFlags) explain(err error) error {
	if g.recovery || !vault.Transient(err) {
		return err
	}
	return fmt.Errorf("%w. This needs both sites. While one is down, --recovery makes a credential that can restore one source", err)
}

func (g *grantFlags) grant(name string) (client.Grant, error) {
	roles, err := vault.ParseRoles(g.roles)
	if err != nil {
		return client.Grant{}, err
	}
	if name == vault.AnySource {
		return client.Grant{}, vault.Errorf(vault.Invalid, "%q stands for every source, and cannot be a name", name)
	}
	if strings.HasSuffix(name, "*") {
		return client.Grant{}, vault.Errorf(vault.Invalid, "%q stands for several sources: give it with --source, and a plain name", name)
	}
	grant := client.Grant{Name: name, Roles: roles, Source: g.source}
	if g.maxLock != "" {
		span, err := human.ParseSpan(g.maxLock)
		if err != nil {
			return client.Grant{}, vault.Errorf(vault.Invalid, "--max-lock %q: %v", g.maxLock, err)
		}
		grant.MaxLock = max(span.Length(), time.Nanosecond)
	}
	if g.recovery {
		grant.Recovery = cmp.Or(time.Duration(g.validFor), defaultRecoveryLife)
	}
	return grant, enrol.CheckIdentity(new(grant.Identity()))
}

// grants covers the names given, and those in a file of one name a line.
func (g *grantFlags) grants(names []string, listPath string) (grants []client.Grant, err error) {
	add := func(name string) error {
		grant, err := g.grant(name)
		grants = append(grants, grant)
		return err
	}
	for _, name := range names {
		if err := add(name); err != nil {
			return nil, err
		}
	}
	if listPath != "" {
		err = install.ReadNames(listPath, add)
	}
	return grants, err
}

func (a *app) inviteCommand() *cobra.Command {
	var flags grantFlags
	var listPath string
	command := &cobra.Command{
		Use:   "invite [NAME]...",
		Short: "Make one-time tokens, for lockvault enrol",
		Long: `Makes a one-time token for each name, which "lockvault enrol" turns into a credential.

For one NAME it prints the token alone. Otherwise each line is a name, a tab and its token.`,
		Example: `  lockvault credential invite laptop-17 > laptop-17.token
  lockvault credential invite alice --role compliance --valid-for 1h
  lockvault credential invite --names machines.txt --valid-for 30d > tokens.tsv
  lockvault credential invite web-1 --recovery > web-1.token`,
		RunE: func(command *cobra.Command, names []string) error {
			grants, err := flags.grants(names, listPath)
			if err != nil {
				return err
			} else if len(grants) == 0 {
				return vault.Errorf(vault.Invalid, "nobody to invite: give names, or a file of them with --names")
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			tokens, err := c.Invite(command.Context(), grants, cmp.Or(time.Duration(flags.validFor), defaultTokenLife))
			if err != nil {
				return flags.explain(err)
			}
			a.noteOfficer(grants[0])
			result := make([]map[string]string, len(grants))
			for i, grant := range grants {
				result[i] = map[string]string{"name": grant.Name, "token": tokens[i]}
			}
			a.hideOutput()
			return a.print(result, func(w io.Writer) {
				for i, grant := range grants {
					if len(grants) > 1 || listPath != "" {
						human.Printf(w, "%s\t", human.Line(grant.Name))
					}
					human.Printf(w, "%s\n", tokens[i])
				}
			})
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&listPath, "names", "", "a `FILE` with one name on each line")
	return command
}

func (a *app) issueCommand() *cobra.Command {
	var flags grantFlags
	var out, secretsPath string
	command := &cobra.Command{
		Use:   "issue NAME --out FILE",
		Short: "Make a credential here, and write its config",
		Long: `Makes a credential here, and writes its config. To keep a key on one machine, use invite.

With --secrets it needs no cluster and no credential, which is the way back in when
every administrator's credential is lost. It is revoked by name, like any other.`,
		Args: cobra.ExactArgs(1),
		Example: `  lockvault credential issue bob --role restore --out bob.json
  lockvault credential issue rescue --role restore --secrets secrets.json --out rescue.json`,
		RunE: func(command *cobra.Command, args []string) error {
			grant, err := flags.grant(args[0])
			if err != nil {
				return err
			}
			if flags.recovery && secretsPath != "" {
				return vault.Errorf(vault.Invalid, "a site issues recovery credentials: give --recovery or --secrets, not both")
			} else if !flags.recovery && flags.validFor != 0 {
				return vault.Errorf(vault.Invalid, "here --valid-for goes only with --recovery")
			}
			if _, err := os.Lstat(out); err == nil {
				return vault.Errorf(vault.Invalid, "%q already exists: choose another file", out)
			} else if _, err := os.Stat(filepath.Dir(out)); err != nil {
				return vault.Errorf(vault.Invalid, "write %q: %v", out, err)
			}
			made, err := a.issue(command.Context(), grant, secretsPath)
			if err != nil {
				return flags.explain(err)
			}
			if err := made.Save(out); err != nil {
				return err
			}
			if secretsPath != "" {
				a.register(command.Context(), made)
			}
			a.noteOfficer(grant)
			return a.printCredentialFile(made, out)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	command.Flags().StringVar(&secretsPath, "secrets", "", "sign with the secrets `FILE` that init wrote")
	_ = command.MarkFlagRequired("out")
	return command
}

// noteOfficer tells whoever makes an officer's credential not to keep it. The cluster cannot tell who holds a key.
func (a *app) noteOfficer(grant client.Grant) {
	if grant.Roles&client.RoleCompliance != 0 {
		a.note("whoever holds this credential counts as the second person, and can approve requests: " +
			"an administrator should give it to somebody else, and keep no copy")
	}
}

func (a *app) issue(ctx context.Context, grant client.Grant, secretsPath string) (*client.Config, error) {
	if secretsPath != "" {
		secrets, err := config.LoadCluster(secretsPath)
		if err != nil {
			return nil, err
		}
		return issueOffline(secrets, grant, a.leastMade(ctx, secrets, grant.Name))
	}
	c, err := a.connect()
	if err != nil {
		return nil, err
	}
	made, err := c.Issue(ctx, []client.Grant{grant})
	if err != nil {
		return nil, err
	}
	return made[0], nil
}

// register tells the cluster of a credential, if it answers.
func (a *app) register(ctx context.Context, made *client.Config) {
	ctx, cancel := context.WithTimeout(ctx, registerPatience)
	defer cancel()
	c, err := client.New(made, client.Options{Site: a.site})
	if err == nil {
		defer c.Close()
		err = c.Register(ctx)
	}
	if err != nil {
		a.note("the cluster may not list this credential yet: %v", err)
	}
}

// leastMade asks the cluster, if it answers, about the revocations of a name. It asks under a name that never was.
func (a *app) leastMade(ctx context.Context, secrets *config.Cluster, name string) (made int64) {
	ctx, cancel := context.WithTimeout(ctx, registerPatience)
	defer cancel()
	asker := pki.NewSerial()
	own, err := secrets.Client(vault.Identity{Name: asker, Roles: vault.RoleSource, Source: asker})
	if err != nil {
		return 0
	}
	c, err := client.New(own, client.Options{Site: a.site})
	if err != nil {
		return 0
	}
	defer c.Close()
	if made, err = c.LeastMade(ctx, name); vault.KindOf(err) == vault.Denied {
		a.note("the cluster refuses what these secrets make: if its master secret has been changed, use the newer file")
	} else if err != nil {
		a.note("the cluster does not answer, so this credential will be refused if the name %q has been revoked", name)
	}
	return made
}

func issueOffline(secrets *config.Cluster, grant client.Grant, made int64) (*client.Config, error) {
	id := grant.Identity()
	id.Made = made
	id.Expires = pki.Expiry(max(time.Now().Unix(), secrets.Map.GetCredentials().GetDate()))
	return secrets.Client(id)
}

func (a *app) listCredentialsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list [NAME]", Short: "List the credentials and tokens that the cluster knows", Args: cobra.MaximumNArgs(1),
		Example: "  lockvault credential list\n  lockvault credential list laptop-17 --json",
		RunE:    a.showingCredentials((*client.Client).Credentials, false),
	}
}

func (a *app) revokeCommand() *cobra.Command {
	var recovery bool
	var options client.RevokeOptions
	command := &cobra.Command{
		Use: "revoke NAME|SERIAL", Short: "End one credential, or all with a name; their backups stay", Args: cobra.ExactArgs(1),
		Long: `Ends one credential, or all with a name. Their backups stay. The S3 keys that they have
issued end too, since whoever issues a key sees its secret: see "s3-key list" first.
While a site is away, the other does so alone, and this exits 9. A person's credential is then
only suspended: once both sites are up, revoke it again for good, or resume it.`,
		Example: `  lockvault credential revoke laptop-17
  lockvault credential revoke 5f0c2a9be1d34477a0c8e612
  lockvault credential revoke web-1 --recovery`,
		RunE: a.showingCredentials(func(c *client.Client, ctx context.Context, match string) ([]client.Credential, error) {
			if recovery {
				return c.RevokeRecovery(ctx, match)
			}
			return a.revokeAndNameKeys(ctx, c, match, options)
		}, true),
	}
	// Gains a revocation of recovery credentials alone. Off, since it leaves the name's other credentials working. Turn it on when a
	// recovery credential must end early. See journal/bugs/A4-recovery-credential-returns.md.
	command.Flags().BoolVar(&recovery, "recovery", false, "only recovery credentials")
	// Gains S3 clients that go on working (not measured). Off, since the credential's holder may have kept the keys' secrets. Turn it on
	// when you only replace a trusted person's credential. See journal/bugs/Z17-s3-key-outlives-its-issuer.md.
	command.Flags().BoolVar(&options.KeepS3Keys, "keep-s3-keys", false, "let the S3 keys that they have issued go on working")
	return command
}

func (a *app) revokeAndNameKeys(
	ctx context.Context, c *client.Client, match string, options client.RevokeOptions,
) ([]client.Credential, error) {
	var keys []string
	options.EndedS3Key = func(name string) { keys = append(keys, name) }
	revoked, err := c.RevokeWith(ctx, match, options)
	fate := "has ended too: give its clients a new one"
	if client.KindOf(err) == client.OneSite {
		fate = "is suspended with it"
	}
	for _, name := range keys {
		a.note("the S3 key %s, which that credential had issued, %s", human.Name(name), fate)
	}
	return revoked, err
}

func (a *app) resumeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "resume NAME|SERIAL", Short: "Let a suspended credential work again", Args: cobra.ExactArgs(1),
		Long: `A person's credential that was revoked while a site was away is only suspended.
This ends that. It needs both sites, and the name or serial that was given to "revoke".`,
		Example: `  lockvault credential resume carol`,
		RunE:    a.showingCredentials((*client.Client).Resume, true),
	}
}

func (a *app) showingCredentials(
	call func(*client.Client, context.Context, string) ([]client.Credential, error), changes bool,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		credentials, outcome := call(c, command.Context(), strings.Join(args, ""))
		if !tookEffect(outcome) {
			return outcome
		}
		err = a.print(credentials, func(w io.Writer) {
			rows := make([][]string, len(credentials))
			for i, r := range credentials {
				roles := strings.Join(r.Roles, ",")
				if r.RecoverySite != "" {
					roles = "recovery at " + r.RecoverySite
				}
				rows[i] = []string{r.Name, r.Serial, roles, r.Source, r.State, human.Time(r.Created)}
			}
			human.Table(w, []string{"NAME", "SERIAL", "ROLES", "SOURCE", "STATE", "CREATED"}, rows)
		})
		if !changes {
			return err
		}
		a.shown(err)
		return outcome
	}
}
