# C74: A resume changed the mode of a placed hard link that had been renamed

Fixed. A resume opens a staged file only if all its names are in the hidden folder.

**How it showed.** Found by a tester of the client. After a kill during the renames, a program renamed a placed file whose other name was still staged. The resume undid a `chmod` of it, or left it 0600 if it had been edited.

**Cause.** The fix of [C65](C65-resume-parted-hard-links.md) looked for placed inodes only at the backup's paths, and not at all under `--overwrite`. The survey then opened the staged name, which sets the mode.

**Fix.** `restore/staged_links.go` counts each inode's names in the hidden folder. If the inode has more, its staged names are dropped and made anew, wherever the others are.

**Test.** `TestAResumeLeavesAPlacedLinkAloneThatAProgramHasRenamed`.

**Cost.** A resume lists the hidden folder once more, and keeps a count for each inode with several names. A file whose placed name was renamed is fetched again, and is no longer linked to that name. Under `--overwrite` any partly placed one may be fetched again.
