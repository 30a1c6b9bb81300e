# NC10: The PostgreSQL recipe unmounted its overlay under a server that was still exiting

Fixed in 0.9.0.

**Found by** a run of CI, in which `TestAMountedPostgreSQLLeavesTheRealServersWALAlone` failed. It had passed in all earlier runs.

**How it showed.** `pg_ctl stop` said "server stopped", and the next line said "umount: target is busy". The copies stayed.

**Cause, by reading.** `pg_ctl` waits for `postmaster.pid` to go. The server removes that just before it exits, and its working folder is in the overlay until then.

**Fix.** Once the server has stopped, the recipe detaches the overlay with `umount --lazy`.

**Test.** The same test now keeps the folder open while it runs that step, and fails every time with the old recipe.
