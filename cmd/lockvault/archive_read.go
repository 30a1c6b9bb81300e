package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// readingArchive completes a command whose first argument is an archive's folder.
func (a *app) readingArchive(command *cobra.Command, run func(context.Context, *client.ArchiveFolder, []string) error) *cobra.Command {
	keyFile := command.Flags().String("key", "", "the `FILE` of the private key")
	expect := command.Flags().String("expect", "", "refuse an archive unless this `FINGERPRINT` is its digest or its cluster's")
	required(command, "key")
	command.RunE = func(command *cobra.Command, args []string) error {
		key, err := client.ReadArchiveKey(*keyFile)
		if err != nil {
			return err
		}
		defer limitMemory()()
		folder, err := client.OpenArchive(args[0], key)
		if err != nil {
			return err
		}
		defer folder.Close()
		if command.Flags().Changed("expect") && !strings.EqualFold(*expect, folder.Digest) && !strings.EqualFold(*expect, folder.Cluster) {
			return vault.Errorf(vault.Failed, "this is not the archive that was expected: its digest is %s, and its cluster %s", folder.Digest, folder.Cluster)
		}
		return run(command.Context(), folder, args[1:])
	}
	return command
}

type archivedRow struct{ *listingJSON }

const archivedFormat = "%-32s  %-20s  %10s  %-20s  %s"

func (r archivedRow) String() string {
	locked := "-"
	if r.LockedUntil != nil {
		locked = human.Time(*r.LockedUntil)
	}
	what := strings.TrimSpace(strings.Join(append([]string{human.Name(r.Source), r.Job}, r.Paths...), " "))
	return fmt.Sprintf(archivedFormat, r.ID, human.Time(r.Created.Time), human.Bytes(r.LogicalBytes), locked, human.Line(what))
}

func (a *app) archiveListCommand() *cobra.Command {
	return a.readingArchive(&cobra.Command{
		Use:     "list DIR --key FILE",
		Short:   "List an archive's backups, without a cluster",
		Example: `  lockvault archive list /mnt/tape/jan --key vault.key`,
		Args:    cobra.ExactArgs(1),
	}, func(_ context.Context, folder *client.ArchiveFolder, _ []string) error {
		row := func(l *client.Listing) fmt.Stringer { return archivedRow{listingAsJSON(l)} }
		header := fmt.Sprintf(archivedFormat, "ID", "CREATED", "SIZE", "LOCKED UNTIL", "SOURCE, JOB AND PATHS")
		return printRows(a, folder.List(), row, header, "The archive has no backups.")
	})
}

func (a *app) archiveVerifyCommand() *cobra.Command {
	return a.readingArchive(&cobra.Command{
		Use:   "verify DIR --key FILE",
		Short: "Read every byte of an archive, without a cluster",
		Long: `Checks both sites' signatures, every file, and that each backup is whole. It exits 1 on damage, and names the files and the backups.

A master secret that has been replaced can still sign. So with a config that knows of such a change it also
asks the cluster, and says whether that has written the archive. It confirms none that it has imported.`,
		Example: `  lockvault archive verify /mnt/tape/jan --key vault.key`,
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, folder *client.ArchiveFolder, _ []string) error {
		bar := human.NewProgress(a.stderr, "Verifying")
		found, verdict := folder.Verify(ctx, bar.Set)
		if bar.Stop(); found == nil {
			return verdict
		}
		for _, problem := range found.Problems {
			a.note("%s", problem)
		}
		confirmed, ruling := a.confirmArchive(ctx, folder)
		err := a.print(map[string]any{
			"name": folder.Name, "created": folder.Created, "digest": folder.Digest, "cluster": folder.Cluster, "files": found.Files,
			"bytes": found.Bytes, "backup_count": folder.Backups, "problems": orEmpty(found.Problems), "damaged": orEmpty(found.Damaged),
			"confirmed": confirmed,
		}, func(w io.Writer) {
			for _, id := range found.Damaged {
				human.Printf(w, "Backup %s cannot be restored whole.\n", id)
			}
			if verdict == nil {
				human.Printf(w, "Archive %s of %s is whole: %s in %s.\n",
					human.Name(folder.Name), human.Time(folder.Created), human.Count(folder.Backups, "backup"), human.Bytes(found.Bytes))
			}
			human.Printf(w, "Both sites have signed it. Compare these with what its writing printed:\n  digest   %s\n  cluster  %s\n", folder.Digest, folder.Cluster)
			human.Printf(w, "%s", ruling)
		})
		if verdict != nil {
			return verdict
		}
		return err
	})
}

// confirmArchive asks the cluster, if there is a config and its master secret has been changed.
// The line is empty if not.
func (a *app) confirmArchive(ctx context.Context, folder *client.ArchiveFolder) (confirmed bool, line string) {
	if !a.knowsOfRotation() {
		return false, ""
	}
	c, err := a.connect()
	if err == nil {
		confirmed, err = c.ConfirmArchive(ctx, folder)
	}
	if err != nil {
		a.note("the cluster could not be asked: %s", human.Line(err.Error()))
	}
	if confirmed {
		return true, "The cluster confirms it.\n"
	}
	return false, "Unconfirmed: a master secret that has been replaced could have sealed it.\n"
}

func (a *app) archiveRestoreCommand() *cobra.Command {
	var options client.RestoreOptions
	command := &cobra.Command{
		Use:     "restore DIR ID DEST --key FILE",
		Short:   "Make a folder a copy of an archive's backup, without a cluster",
		Long:    `Works as "restore" does. ID may be a unique prefix. An archive knows of no erasure request, so ask the compliance officer what to exclude.`,
		Example: `  lockvault archive restore /mnt/tape/jan 3fa9 /srv/restored --key vault.key`,
		Args: func(command *cobra.Command, args []string) error {
			if err := checkChoiceOfFiles(options); err != nil {
				return err
			}
			return cobra.ExactArgs(3)(command, args)
		},
	}
	restoreFlags(command, &options)
	return a.readingArchive(command, func(ctx context.Context, folder *client.ArchiveFolder, args []string) error {
		if args[1] == "" {
			return vault.Errorf(vault.Invalid, "DEST is empty: name a folder")
		}
		return a.showRestore(args[1], options, func(options client.RestoreOptions) (client.BackupID, client.Restored, []string, error) {
			id, result, err := folder.Restore(ctx, args[0], args[1], options)
			return id, result, nil, err
		})
	})
}
