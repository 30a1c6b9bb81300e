# L16: Beside a redaction, `list` had both backups and `find` searched neither

Fixed. A page of a listing ends between orders, and `find` follows a redacted backup to its copy.

**Who found it.** The review of 0.4.0.

**How it showed.** A listing of 2,010 backups had 2,011 rows. A `find` exited 0 with 1,445 of 5,999 files.

**Cause.** A copy takes its original's order and has a later ID, so it sorted just after a page that had ended at the original. `find` took a redacted backup for one that had gone.

**Fix.** A page takes in all backups of its last order, and the next starts past that order. A node that is asked to search a redacted backup names the copy,
and the client searches that from its start, under the copy's ID.

**Tests.** `node/tests/casework/listed_twice_test.go`.

**Cost.** A `find` may show the first matches of the original, and then all of the copy's. A client of 0.4.0 still passes the copy over.

**Attacked.** By reading: pages from different sites, and two homes' backups of one order. Nothing came of it.
