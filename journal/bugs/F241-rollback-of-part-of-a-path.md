# F241: `latest` rolled back only one job's part of a `--path`

Fixed.

**Found by** a tester of the clients (a model), as a lead.

**How it showed.** One job saved `/srv`, and another `/srv/app/db` and `/srv/www`. After the second, `restore latest /srv --delete --path app` exited 0 and left the rest of `app` spoilt.

**Cause.** `CheckRollback` passed any `--path` in the backup's own place, since another job's path is not found. But a folder on the way to a named path is found.

**Fix.** Such a folder is refused if a recent backup of another series holds all of it, or if one that is saved in turn has other paths in it. The message gives both IDs.

**Cost.** For 65 days after a job is narrowed, a rollback of such a folder needs an ID, while a wider backup is kept.

**Test.** `TestF241_LatestRollsBackNoPathOfWhichAnotherJobHasMore`.
