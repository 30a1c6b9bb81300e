// Package btrfs asks a btrfs file system what its subvolumes are, and which files have been written. It works only on Linux.
//
// btrfs numbers its transactions, and each extent of a file has the number of the one that wrote it: its generation.
// A snapshot holds exactly the transactions up to its own. So a file whose extents are all at most that old has not
// been written since, unless it is one that btrfs overwrites in place.
package btrfs
