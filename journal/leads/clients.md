# Leads on clients and connectors

Testers (models) left these.

| Lead | Verdict | Why |
| --- | --- | --- |
| pgBackRest may go live early if an outage outlasts its retries, as Barman did. | Not settled | By reading. It came through an outage of 150 s twice. |
| `cat latest` exits 4 if the newest backup is erased meanwhile, though the source has older ones. | Not settled | Seen once. The message names the erased backup. |
| A restore with another cluster's config, or of a parked backup whose site is down, discards the hidden folder of an interrupted one. | Not settled | By reading: `DiscardErased`. |
| A half-placed `restore latest` cannot be resumed by the same command once a newer backup exists. | Not settled | By reading. |
| A recovery's journal does not name its cluster. | Not settled | By reading. |
| The S3 key `dir/` restores as an empty file, which `--overwrite` may put in a folder's place. | Shown and fixed | [F341](../bugs/F341-folder-marker-replaced-a-folder.md) |
| Under a hold on its bucket, a multipart object of 12 MiB is charged 18, and an aborted upload's part stays charged. | Not settled | Seen once. |
| An open file of a mount gave one more read just after a revocation exited 9. | Not settled | Seen once. A second later it was refused. |
| `redact --json` gives no replacement if the copy is redacted again before the answer. | Not settled | Seen once. |
| A credential for `web1` gets exit 8 from a plan with `web*`. | Not settled | Seen once. |
| A client repeats, for minutes and in silence, a backup's first call that an older node refuses. | Not settled | Seen in [F63](../bugs/F63-new-client-hung-beside-old-nodes.md). |
| `client/away.go`, `client/image_flags.go` and `objects/store.go` may go by a format level that is out of date. | Not settled | By reading. The first fix of F220 did. |
| One file that is replaced 20 times a second, in a folder of 50,000, gives exit 7. | Not settled | Seen by a tester. |
| Two backups at once may take all of a user's inotify watches. | Not settled | By reading: each takes up to half. |
