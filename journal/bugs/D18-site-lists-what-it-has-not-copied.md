# D18: A site that was catching up listed as `committed` what it could not restore

Fixed. It lists such a backup as `copying`, or as `unconfirmed` if its commit was never confirmed.

**Who found it.** The review of 0.4.0.

**How it showed.** An emptied east listed a backup as committed before it had its key or packs. With west lost just then, the restore exited 5.
A twin that caught up during a commit listed that as committed too, although it was never saved.

**Cause.** A listing went by the record alone, and adoption dropped the home's doubt.

**Fix.** A copied record is `copying` while it has no key here, or while the site lacks packs. One that was copied from an undecided commit is `unconfirmed` until the home
has settled it (see L12). `latest` chooses such a backup all the same, and a command that then fails as unavailable names the newest that the site has whole.

**Tests.** `node/tests/oldcells/early_listing_test.go`.

**Cost.** A copied backup stays `copying` until the whole backfill has ended, since telling sooner would read its refset for each listing. A client of 0.4.0 shows it as committed.

`TestR16_ASiteThatIsRolledBackOrEmptiedCatchesUpFromItsTwin` lists a site the moment it is back, and demanded `committed` of every backup. It now allows `copying`
at that moment for the two backups that the site has missed, and still restores them. Once the site is healthy it demands `committed` as before.

**Attacked.** A backup that one cell adopted was listed as `committed` while another cell of its site lacked the chunks ([D31](D31-returned-backup-lacks-chunks.md)).
