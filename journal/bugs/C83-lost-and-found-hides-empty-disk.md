# C83: A blank ext4 disk passed the check for an empty source

Fixed. A named folder that holds only an empty `lost+found` counts as empty.

**How it showed.** Found by a tester of the client. `/data` was formatted anew, and `backup /etc /data` exited 0. On XFS it exited 1.

**Cause.** `lost+found` counted as contents.

**Fix.** `emptied` in `backup/notes.go` refuses such a folder if the last backup had anything else in it. A `lost+found` that this user may not read counts as empty.

**Test.** `TestR17_AVolumeThatHasOnlyItsLostAndFoundLeftIsRefused`.

**Cost.** None.
