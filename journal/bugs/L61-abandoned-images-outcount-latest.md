# L61: Images of an abandoned history outcount the latest backup

Fixed. A restarted site's listing is checked by the IDs in its twin's, and exits 5 if its log lacks a commit or a removal that both sites had.

**Who found it.** A developer who tried a limit that [L48](L48-parted-history-hides-a-lock.md) states.

**How it showed.** Both sites go back to images of whole machines, and a backup is then made. No lock, hold or case changes. With the link cut, east starts on its later images, which have more backups. West runs whole, or restarts too.
`latest` was then an abandoned backup, for a client that reached both sites. After an erasure in place of the backup, it was the erased one.

**Cause.** The client compared the sites' backups by their counts, and took the answer of the one with more.

**Fix.** Before the client gives a listing from a restarted cell whose twin serves, it gets the twin's too. It asks each of the two nodes about the other's confirmed backups (`remote/parted.go`).
If the restarted cell has no record of one, or lists one whose removal the twin knows to be settled, the answer is exit 5. The check never chooses another answer.

A refusal in an ordinary outage would be worse than the bug, so these cases refuse nothing:

| Case | Why |
| --- | --- |
| A commit, an erasure or a redaction is in flight | Unconfirmed backups and removals in doubt are left out. Any record of an ID will do, and so will a redaction's open upload. |
| A node lags | Only the two nodes that answered are asked, and each has just read with its quorum. |
| The link returns meanwhile | The restarted cell is asked last, and counts only if it has still not compared itself. |
| The twin is down, has no leader or does not answer | Nothing is compared. |
| The twin is on disks from before an `accept-old` | The earlier era counts for nothing. |

**Tests.** `TestR16_ImagesOfAnAbandonedHistoryOutcountNoBackupAndNoErasure` fails without the fix in all its cases.
`TestR16_SitesThatRestartApartInTheMiddleOfAChangeBothList` cuts the link at each message of a change, and requires both sites to list.

**Cost.** Two new fields in a node's answer to a client. While both sites have restarted and the link is cut, a client that reaches both fetches each page twice, and makes two more small calls.
If the twin has no quorum, a page waits a quarter of a second for it, and now and then 4 ([P24](P24-listings-waited-for-a-leaderless-twin.md)). A restore by ID is as it was.

**What was rejected.** Naming each cell's last commit, as L48 does a protection. A commit has no entry in a trail, and it would stop the listings of sources on which the histories agree.

**Attacked.** The first fix missed [L66](L66-abandoned-lock-skipped-the-check.md), [L67](L67-by-name-gave-an-abandoned-backup.md) and [L68](L68-commit-in-flight-skipped-the-check.md).

**Not covered.** A twin that has no quorum gives no listing, and is still compared by its counts. So are two rival lives that both call themselves current.
