// Package fusefs serves backups as a read-only file system on Linux: SOURCE/ID/..., and a symbolic link SOURCE/latest.
//
// The kernel answers nothing from its own memory for longer than the lease that it was read under (R15).
// So files are opened for direct I/O, and every read comes here. Names and attributes are kept for
// at most a second of the lease, by the kernel's own clock, which runs while this process is paused.
package fusefs

import "github.com/lockvault/lockvault/client"

// Options say what a mount shows.
type Options struct {
	// Source, if set, is the only one.
	Source string
	// Job, if set, is the one to whose newest backup each link leads. See client.NewestOptions.
	Job string
	// FollowLatest has each link lead to the newest backup whenever it is followed. It gains a mount that never has to be
	// made anew. It is off, since a copy could mix two backups. Turn it on for readers that follow the link only once.
	// See journal/bugs/I12-silent-jobs-and-a-moving-latest.md.
	FollowLatest bool
	// Read applies to each backup.
	Read client.ReadOptions
	// Mounted is called once the folder can be used.
	Mounted func()
	// Chose is told of each backup to which a link leads for the first time.
	Chose func(*client.Choice)
	// PassedOver is given a parked backup that is newer than the one to which a link has first led.
	PassedOver func(*client.Listing)
	// Failed is given the cause of each failed request, since the program that made it sees only an errno.
	Failed func(error)
}
