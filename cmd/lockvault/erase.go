package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const maxAnswerBytes = 64

func (a *app) eraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "erase ID",
		Short: "Erase a backup for good, and get a signed receipt",
		Long: `Destroys a backup's key at both sites. Once this exits 0, no restore of it succeeds,
not even one that is running. A locked or held backup is refused with exit 3.

The receipt goes to $XDG_STATE_HOME/lockvault/receipts unless --receipt names a file.`,
		Example: `  lockvault erase 3f9c2a71
  lockvault erase 3f9c2a71 --yes --receipt request-881.json`,
		Args: cobra.ExactArgs(1),
	}
	receiptPath := command.Flags().String("receipt", "", "write the receipt to this new `FILE`")
	reference, source, yes := caseFlag(command), sourceFlag(command), yesFlag(command)
	source.ToErase = true
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		c, id, err := a.chosenBackup(ctx, args[0], *source)
		if err == nil {
			err = checkReceiptPath(*receiptPath)
		}
		if err == nil && !*yes {
			err = a.confirmErasure(ctx, c, "Erase", id)
		}
		if err == nil {
			_, err = noteInCase(ctx, c, *reference, id)
		}
		if err != nil {
			return err
		}
		receipt, err := c.Erase(ctx, id)
		if err != nil {
			return err
		}
		saved := a.keepReceipt(*receiptPath, receipt)
		a.printDone(receipt, func(w io.Writer) {
			human.Printf(w, "Erased backup %s. Its bytes leave the disks by %s.\n%s", id, human.Time(receipt.BytesGoneBy), saved)
		})
		return nil
	}
	return command
}

func yesFlag(command *cobra.Command) *bool {
	// Gains a command that runs unattended (not measured). Off, since what it confirms cannot be undone. Turn it on when a script has been
	// checked. It has no journal entry.
	return command.Flags().Bool("yes", false, "do not ask first")
}

// keepReceipt saves a receipt, and returns a line that says where. The backup is
// erased by now, so a failure must not read as a failure to erase it.
func (a *app) keepReceipt(path string, receipt *client.Receipt) string {
	if len(receipt.AbsentDisks) > 0 {
		a.note("the erasure has not reached the former disks of %s, which may have shards of the key: "+
			"wipe or destroy them", strings.Join(receipt.AbsentDisks, ", "))
	}
	path, err := saveReceipt(path, receipt)
	if err != nil {
		a.note("the receipt was not saved (%v): get it with \"lockvault receipt %s\"", err, receipt.Backup)
		return ""
	}
	return "Receipt: " + human.Name(path) + "\n"
}

func (a *app) confirmErasure(ctx context.Context, c *client.Client, verb string, id client.BackupID) error {
	about := ""
	// A backup that is not listed may still be in the middle of an erasure, so its home is asked all the same.
	if l, err := c.Describe(ctx, id); err == nil {
		about = fmt.Sprintf(" of %s, made %s (%s)", human.Name(l.Source), human.Time(l.Created), human.Bytes(l.LogicalBytes))
	} else if !errors.Is(err, client.NotFound) {
		return err
	}
	return a.confirm(ctx, fmt.Sprintf("%s backup %s%s", verb, id, about))
}

func (a *app) confirm(ctx context.Context, question string) error {
	human.Printf(a.stderr, "%s? This cannot be undone. [y/N] ", question)
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(io.LimitReader(a.stdin, maxAnswerBytes)).ReadString('\n') // no answer means no
		answered <- line
	}()
	var line string
	select {
	case line = <-answered:
	case <-ctx.Done():
	}
	if !strings.HasSuffix(line, "\n") {
		human.Printf(a.stderr, "\n")
	}
	if answer := strings.ToLower(strings.TrimSpace(line)); answer != "y" && answer != "yes" {
		return vault.Errorf(vault.Failed, "nothing was changed: answer yes, or give --yes")
	}
	return nil
}
