# Leads on clients and connectors

Testers (models) left these.

| Lead | Verdict | Why |
| --- | --- | --- |
| pgBackRest may go live early if an outage outlasts its retries, as Barman did. | Did not reproduce | With both sites dead, `archive-get` used up its retries and exited 103, which the recipe turns into 255. An outage that begins in the middle of one call was not run. |
| `cat latest` exits 4 if the newest backup is erased meanwhile, though the source has older ones. | Not settled | Seen once. The message names the erased backup. |
| A restore with another cluster's config, or of a parked backup whose site is down, discards the hidden folder of an interrupted one. | No loss, by reading | That folder holds fetched chunks, and files that the restore was told to replace. The next try fetches again. |
| A half-placed `restore latest` cannot be resumed by the same command once a newer backup exists. | Not settled | By reading. |
| A recovery's journal does not name its cluster. | Shown and fixed | [F350](../bugs/F350-drill-passed-for-the-recovery.md) |
| Two plans with the same step, both unfinished on one machine and run against two clusters, may still tell each other that a source is back. | Not settled | By reading: `noteEverywhere` does not compare clusters. |
| Six things that a tester saw once: `recover` with `--once` files, with a bucket's pattern, after a redaction and with quick backups, `--path /app`, and a job with a bind mount. | All shown | F342 to F347. |
| The S3 key `dir/` restores as an empty file, which `--overwrite` may put in a folder's place. | Shown and fixed | [F341](../bugs/F341-folder-marker-replaced-a-folder.md) |
| Under a hold on its bucket, a multipart object of 12 MiB is charged 18, and an aborted upload's part stays charged. | Not settled | Seen once. |
| An open file of a mount gave one more read just after a revocation exited 9. | Not settled | Seen once. A second later it was refused. |
| `redact --json` gives no replacement if the copy is redacted again before the answer. | Not settled | Seen once. |
| A credential for `web1` gets exit 8 from a plan with `web*`. | Not settled | Seen once. |
| A client repeats, for minutes and in silence, a backup's first call that an older node refuses. | Not settled | Seen in [F63](../bugs/F63-new-client-hung-beside-old-nodes.md). |
| `client/away.go`, `client/image_flags.go` and `objects/store.go` may go by a format level that is out of date. | Not settled | By reading. The first fix of F220 did. |
| One file that is replaced 20 times a second, in a folder of 50,000, gives exit 7. | Not settled | Seen by a tester. |
| Two backups at once may take all of a user's inotify watches. | Not settled | By reading: each takes up to half. |
