package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/client/source/ext4"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// systemCommands returns those that only this system has.
func (a *app) systemCommands() []*cobra.Command {
	command := &cobra.Command{
		Use:   "note-unmounts [DEVICE...]",
		Short: "Note which ext4 volumes were cleanly unmounted",
		Long: `Reads the superblock of each ext4 volume that this machine backs up, and notes those that are
cleanly unmounted or read-only. The next backup then need not read their unchanged files again.
Run it just before the unmount too, as the package does at each shutdown.
Without a DEVICE it looks at every block device.`,
		Example: `  lockvault note-unmounts /dev/sdb1 && umount /mnt/scans && lockvault note-unmounts /dev/sdb1`,
	}
	// Gains a note for the root volume. Off, since it makes a read-only root writable for a moment. Turn it on when
	// all other programs have ended, at the end of a shutdown. See journal/restarts.md.
	remount := command.Flags().Bool("remount-root", false, "if / is read-only, make it writable while the notes are written")
	// Gains notes for the volumes that LVM deactivates in a shutdown. Off, since a volume may be inactive on purpose.
	// Turn it on when the machine is shutting down. See journal/restarts.md.
	activate := command.Flags().Bool("activate-lvm", false, "activate such volumes on LVM while they are looked at")
	command.RunE = func(_ *cobra.Command, devices []string) error {
		if *activate {
			undo := ext4.SystemNotes().ActivateLVM()
			defer undo()
		}
		noted, err := ext4.SystemNotes().Record(devices, *remount)
		if err != nil {
			return err
		}
		return a.print(map[string]any{"noted": append([]string{}, noted...)}, func(w io.Writer) {
			human.Printf(w, "Noted %s\n", human.Count(uint64(len(noted)), "clean unmount"))
		})
	}
	return []*cobra.Command{command}
}
