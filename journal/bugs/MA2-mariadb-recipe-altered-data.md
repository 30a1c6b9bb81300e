# MA2: The MariaDB recipe did not restore what it had saved

Fixed in 0.9.0, in the manual. A command that was installed from the old page must be installed anew.

**Found by** two testers (models), one from public reports of other backup tools and one from MariaDB's own manual.

**How it showed.** The job and the restore exited 0, and a table `WITH SYSTEM VERSIONING` had lost its history. A `FLOAT` of 1234567 came back as 1234570. The restore exited 2 on an enrolled machine, for want of a config.

**Cause.** `mariadb-dump` leaves history out unless it is asked, and the server prints six digits of a `FLOAT`. Trying more awkward data showed two further losses. The server prints definitions in three-byte UTF-8, so an emoji in an `ENUM` is dumped as `?`, and the rows that have it load as empty. And the load stripped comments and carriage returns from routines.

**Fix.** The command has `--dump-history`, which itself fails for history that is versioned by transaction. It first asks for the columns that a dump would alter, and fails if there are any. The page has a second recipe, with `mariadb-backup`, for such databases. The load has `--comments --binary-mode`, and both restores name the machine's config.

**Not chosen.** No option of `mariadb-dump` casts a column, and a second session that did would not share the dump's snapshot. Checking the values, and not the columns, has the same race, and would fail on some later night. `mariadb-backup` alone would be exact, but restores only a whole server, of the same version.

**Test.** `TestMA2_TheMariaDBRecipesRestoreWhatTheySaved` follows both recipes against Debian's server, and compares the rows. It stops and starts the server itself, in place of `systemctl`. The tester's script passes. Its variant for `FLOAT` can no longer tell, since the job fails, so the test has those same numbers, and restores them by the second recipe.

**Cost.** A database with a `FLOAT` column needs the second recipe. So does one with a real `?` in the definition of a Unicode column, which cannot be told from an emoji. The dump needs MariaDB 10.11.
