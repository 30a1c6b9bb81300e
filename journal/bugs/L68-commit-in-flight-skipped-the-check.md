# L68: A commit in flight at the cut turned off the check of `latest`

Fixed. Where the twin's newest backup is unconfirmed, a restarted site's `latest` is checked by the source's last confirmed ones.

**Who found it.** A tester of the fix of [L61](L61-abandoned-images-outcount-latest.md).

**How it showed.** L61's steps, with backups of the source running as the link was cut. `cat latest` printed an abandoned backup with exit 0, in 6 tries of 16.

**Cause.** The twin's answer to `latest` is one row. The check leaves out unconfirmed rows, and so asked about nothing.

**Fix.** The client then lists the source at the node that gave that row, and asks the restarted cell about the last page's confirmed backups (`remote/parted.go`).
Both sites have logged those, so no ordinary outage refuses. If that listing fails or takes over 2 seconds, the check goes by the pages that came.

**Tests.** The case "a backup, and another in flight" of `TestR16_ImagesOfAnAbandonedHistoryOutcountNoBackupAndNoErasure` fails without the fix.
`TestR16_SitesThatRestartApartInTheMiddleOfAChangeBothList` requires `latest` to answer after a cut at each message of a change.

**Cost.** One listing of the source, only beside a restarted site and while the newest backup is unconfirmed. No format or call changes.

**What was rejected.** Stepping back by date, which costs a round trip for each unconfirmed backup.
