# C104: A folder that had turned empty was saved when the top had moved

Fixed. The last backup is asked about a named folder by its whole path.

**Who found it.** A tester of the clients.

**How it showed.** `/srv/db` was emptied on the night when `/etc` was added to `/srv/www` and it. The backup exited 0.

**Cause.** The folder was looked up in the last backup by its path under the new top.

**Fix.** If the tops differ, it is also looked up under the old one.

**Test.** `TestR17_APathThatHasTurnedEmptyIsRefusedThoughTheTopHasMoved`, with the top moving up and down. It fails without the fix, and the tester's script passes with it.

**Cost.** None that shows. As the manual says, only the source's last backup is compared: if that was a stream, or of other folders, it says nothing of this one.
