// Package ext4 proves that an ext4 volume was cleanly unmounted each time since a backup. It works only on Linux.
//
// The superblock counts the volume's sessions: the times that it was mounted for writing, by any system. Between
// sessions it also says whether the last one ended cleanly, but the next mount erases that. So in each shutdown
// this machine reads the superblock before and after the unmount and, if it is then clean, notes the session. For example:
//
//	session 7  a backup runs; the machine shuts down   noted
//	session 8  the power fails                         not noted
//	session 9  a rescue system mounts the volume       not noted
//	session 10 a backup runs, and lacks notes of 8 and 9, so it reads every file
//
// A tool such as debugfs begins no session, and the next mount erases its trace in the superblock too. So udev keeps a
// copy of the superblock as each device appears, which must be the one that the last session left.
//
// A missing note or copy only costs reading.
package ext4
