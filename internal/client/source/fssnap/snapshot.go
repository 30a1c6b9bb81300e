// Package fssnap takes a snapshot of a file system for one backup, and makes sure that it is removed.
//
// A small shell script takes the snapshot, waits until its standard input ends, and removes it. That input ends when
// the backup does, even by a kill. The script holds a lock on a folder that has the snapshot's name: its holder.
// If the script is killed too, or the power fails, the lock goes, and the next snapshot of that volume removes what was left.
// On Windows a process of the same program does the script's work.
package fssnap

// Prefix starts the name of each snapshot and holder.
const Prefix = ".lockvault-snapshot-"

// Snapshot is a read-only snapshot of the file system that holds a path.
type Snapshot struct {
	// Path is where it has that path.
	Path string
	// Busy holds, in order, the inodes of the files that may be of another moment than the rest. See Take.
	Busy []uint64
	// Remove removes it. Nothing in it may be open.
	Remove func() error

	top string
}
