package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) archiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive",
		Short: "Keep a copy of backups outside the cluster, and bring it back",
		Long: `An archive is a folder of write-once files, sealed to a key that the cluster never has.
Its backups are held at both sites until it is retired, so no erasure is acknowledged while
the copy exists. Writing, importing and retiring need a second person.`,
	}
	command.AddCommand(
		a.archiveKeygenCommand(), a.archiveWriteCommand(), a.archiveListCommand(), a.archiveVerifyCommand(),
		a.archiveRestoreCommand(), a.archiveImportCommand(), a.archiveRetireCommand(),
	)
	a.adderTo(command)("status", "List the archives that the cluster knows", "status", 0, a.archiveStatus)
	return command
}

func required(command *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
}

func (a *app) archiveKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "keygen --out FILE",
		Short:   "Make a private key, and its public key in FILE.pub",
		Long:    `Run this on a machine that the cluster's administrators cannot reach, and carry only FILE.pub to the cluster.`,
		Example: `  lockvault archive keygen --out vault.key`,
		Args:    cobra.NoArgs,
	}
	out := command.Flags().String("out", "", "write the private key to this new `FILE`")
	required(command, "out")
	command.RunE = func(*cobra.Command, []string) error {
		recipient, err := client.GenerateArchiveKey(*out)
		if err != nil {
			return err
		}
		a.printDone(map[string]string{"key": *out, "recipient": *out + ".pub", "fingerprint": recipient.Fingerprint}, func(w io.Writer) {
			human.Printf(w, "Wrote %s and %s. The fingerprint is %s.\nNo archive can be read without the first, so keep two copies of it.\n",
				human.Name(*out), human.Name(*out+".pub"), recipient.Fingerprint)
		})
		return nil
	}
	return command
}

func (a *app) archiveWriteCommand() *cobra.Command {
	var options client.ArchiveOptions
	command := &cobra.Command{
		Use:   "write NAME --sources PATTERN --to DIR --recipient FILE.pub",
		Short: "Copy backups into a folder, and hold them until it is retired",
		Long: `Copies each job's newest backup, and every S3 object and name that was saved once, into DIR.
If it is interrupted, the same command resumes. The backups stay held until "archive retire".`,
		Example: `  lockvault archive write jan --sources 'db-*' --to /mnt/tape/jan --recipient vault.key.pub`,
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Sources, "sources", nil, "a source's name, or a `PATTERN` that ends in *; may be repeated")
	dir := flags.String("to", "", "the archive's own `DIR`")
	recipient := flags.String("recipient", "", "the `FILE` of the public key")
	// Gains the sources' whole history. Off, since no backup in an archive can expire or be erased. Turn it on when
	// moving to another cluster. See journal/archives.md.
	flags.BoolVar(&options.All, "all", false, "copy all of the sources' backups")
	required(command, "sources", "to", "recipient")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if options.Recipient, err = client.ReadArchiveRecipient(*recipient); err != nil {
			return err
		}
		c, err := a.connect()
		if err != nil {
			return err
		}
		return a.writeArchive(command.Context(), c, args[0], *dir, options)
	}
	return command
}

func (a *app) writeArchive(ctx context.Context, c *client.Client, name, dir string, options client.ArchiveOptions) error {
	defer limitMemory()()
	bar := human.NewProgress(a.stderr, "Writing")
	options.Progress = func(done uint64) { bar.Set(done, 0) }
	written, err := c.WriteArchive(ctx, name, dir, options)
	if bar.Stop(); err != nil {
		return err
	}
	for _, l := range written.LeftOut {
		a.note("left out backup %s of %s: %s", l.ID, human.Name(l.Source), l.Why)
	}
	if written.Untidy != nil {
		a.note("the archive is whole, and its work folder is left: %v", written.Untidy)
	}
	a.printDone(map[string]any{
		"name": written.Name, "backups": orEmpty(written.IDs), "left_out": orEmpty(written.LeftOut), "bytes": written.Bytes,
		"digest": written.Digest, "recipient": written.Recipient, "cluster": written.Cluster,
	}, func(w io.Writer) {
		human.Printf(w, "Wrote archive %s to %s: %s in %s. They are held until it is retired.\n",
			written.Name, human.Name(dir), human.Count(len(written.IDs), "backup"), human.Bytes(written.Bytes))
		human.Printf(w, "Note these with the key, since they tell it from a forgery:\n  digest   %s\n  cluster  %s\n", written.Digest, written.Cluster)
	})
	return nil
}

func orEmpty[T any](list []T) []T { return append([]T{}, list...) }

func (a *app) archiveImportCommand() *cobra.Command {
	var options client.ImportOptions
	command := &cobra.Command{
		Use:   "import DIR --key FILE",
		Short: "Add an archive's backups to this cluster",
		Long: `Adds the backups with their dates, their holds and what is left of their locks, and holds them until the
archive is retired here. A repeat adds no backup. One that this cluster has erased is refused, with exit 3.
It reopens the closed erasure cases of their sources. If it is interrupted, the same command resumes.`,
		Example: `  lockvault archive import /mnt/tape/jan --key vault.key`,
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&options.As, "as", "", "its `NAME` in this cluster, if another archive has its own")
	return a.readingArchive(command, func(ctx context.Context, folder *client.ArchiveFolder, _ []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		if confirmed, ruling := a.confirmArchive(ctx, folder); !confirmed && ruling != "" {
			a.note("this archive is unconfirmed, since a replaced master secret could have sealed it: "+
				"compare its digest, %s, with what its writing printed", folder.Digest)
		}
		imported, err := c.ImportArchive(ctx, folder, options)
		if imported != nil {
			a.showImport(ctx, c, imported)
		}
		return err
	})
}

func (a *app) showImport(ctx context.Context, c *client.Client, imported *client.ImportedArchive) {
	for _, l := range imported.Refused {
		a.note("not imported: backup %s of %s: %s", l.ID, human.Name(l.Source), l.Why)
	}
	for _, other := range imported.Others {
		a.note("archive %s had copies of these backups too: import it as well, or this cluster may acknowledge an erasure that it survives", human.Name(other))
	}
	ids, inCluster := []client.BackupID{}, map[client.BackupID]bool{}
	for _, b := range imported.Added {
		ids, inCluster[b.ID] = append(ids, b.ID), true
	}
	for _, b := range imported.Present { // an interrupted run may have added it
		inCluster[b.ID] = true
	}
	cases := []string{}
	if len(inCluster) > 0 {
		cases = a.casesAwaiting(ctx, c, func(id client.BackupID) bool { return inCluster[id] })
	}
	a.printDone(map[string]any{
		"name": imported.Name, "digest": imported.Digest, "backups": ids, "added": orEmpty(imported.Added),
		"present": orEmpty(imported.Present), "refused": orEmpty(imported.Refused), "open_cases": cases,
	}, func(w io.Writer) {
		human.Printf(w, "Imported %s from archive %s. The cluster had %d already. They are held until it is retired here.\n",
			human.Count(len(imported.Added), "backup"), imported.Name, len(imported.Present))
		for _, reference := range cases {
			human.Printf(w, "Case %s is open, and they may hold its files: see \"lockvault case show\".\n", human.Name(reference))
		}
	})
}

func (a *app) archiveRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire NAME",
		Short: "Record that an archive is destroyed, and end its holds",
		Long: `Destroy every copy of the archive's files first, or every copy of its private key. The cluster takes
your word and a second person's for that, and from then on lets its backups expire and be erased.`,
		Example: `  lockvault archive retire jan --yes`,
		Args:    cobra.ExactArgs(1),
	}
	yes := yesFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err == nil && !*yes {
			err = a.confirm(command.Context(), fmt.Sprintf("Record that every copy of archive %s, or of its key, is destroyed", human.Name(args[0])))
		}
		if err != nil {
			return err
		}
		retired, released, err := c.RetireArchive(command.Context(), args[0])
		if err != nil {
			return err
		}
		a.printDone(map[string]any{"name": retired.Name, "state": retired.State, "released": released}, func(w io.Writer) {
			human.Printf(w, "Archive %s is retired, and its hold on %s has ended.\n", retired.Name, human.Count(released, "backup"))
		})
		return nil
	}
	return command
}

func (a *app) archiveStatus(ctx context.Context, c *client.Client, _ []string) error {
	archives, err := c.Archives(ctx)
	if err != nil {
		return err
	}
	return a.print(archives, func(w io.Writer) {
		if len(archives) == 0 {
			human.Printf(w, "There are no archives.\n")
			return
		}
		var rows [][]string
		for _, one := range archives {
			rows = append(rows, []string{one.Name, one.State, human.Time(one.Created), fmt.Sprint(one.Backups), strings.Join(one.Sources, " "), one.Recipient})
		}
		human.Table(w, []string{"ARCHIVE", "STATE", "WRITTEN", "BACKUPS", "SOURCES", "KEY"}, rows)
	})
}
