package main

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// imageFlags are the flags of backup --image.
type imageFlags struct{ disk, name, bitmap, since string }

func (f *imageFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.disk, "image", "", "back up this `DISK` whole: a block device, an image file or an NBD address")
	flags.StringVar(&f.name, "name", "", "save the image as this `FILE`")
	flags.StringVar(&f.bitmap, "dirty-bitmap", "", "read only what the export's QEMU bitmap of this `NAME` shows as changed, and samples")
	flags.StringVar(&f.since, "since", "", "the `ID` of the backup since which that bitmap has every change")
}

// check reports whether any of the flags is given, and then whether the command line is right.
func (f *imageFlags) check(command *cobra.Command, args []string) (given bool, err error) {
	has := command.Flags().Changed
	switch {
	case !has("image") && !has("name") && !has("dirty-bitmap") && !has("since"):
		return false, nil
	case f.disk == "" || f.name == "":
		return true, errors.New("an image needs both --image DISK and --name FILE")
	case (has("dirty-bitmap") || has("since")) && (f.bitmap == "" || !has("since")):
		return true, errors.New("give both --dirty-bitmap NAME and --since ID, or neither")
	case len(args) > 0 || has("stdin-name") || has("snapshot") || has("as") || has("dry-run") || has("once"):
		return true, errors.New("--image takes no PATH, --stdin-name, --snapshot, --as, --dry-run or --once")
	}
	return true, nil
}

func (f *imageFlags) input() client.Input {
	return client.ChangedImage(f.name, f.disk, f.bitmap, strings.TrimSpace(f.since))
}

func (a *app) restoreImage(ctx context.Context, c *client.Client, id client.BackupID, dest string, options client.RestoreOptions) error {
	cases := a.noteCases(ctx, c, id, &options.ReadOptions, options.Paths...)
	bar := human.NewProgress(a.stderr, "Restoring")
	begun := false
	options.Progress = func(done, total uint64) { begun = true; bar.Set(done, total) }
	size, err := c.RestoreImage(ctx, id, dest, options)
	bar.Stop()
	if err != nil {
		if begun {
			a.note("%s may now hold a part of the image", human.Name(dest))
		}
		return err
	}
	return a.print(map[string]any{"id": id, "files": 1, "logical_bytes": size, "open_cases": cases}, func(w io.Writer) {
		human.Printf(w, "Restored an image of %s to %s\n", human.Bytes(uint64(size)), human.Name(dest))
	})
}
