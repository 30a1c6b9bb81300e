# L12: An uncommitted backup was listed, served as `latest`, and then vanished

Partly fixed. Only the site that logs a commit second lists it in doubt; but a home that restarts without its twin must list its own, and can then lose that with its disks.

**Who found it.** The review of 0.4.0.

**How it showed.** The link failed after the home had logged a commit. The home listed the backup and restored it as `latest`, then lost its disks, and the backup had never been.

**Cause.** The home listed its own undecided commit, so that the twin would never list as committed what the home lacked.

**Fix.** `catalog/doubt.go` and `twin/doubt.go`. The home withholds the commit, and a restore of its ID exits 5 there. The twin lists it as `unconfirmed`.
The home lists it as `committed`, and tells the twin before it tells the client. If that word is lost, the twin's leader asks.

`latest` must not pass over what may have been acknowledged, and a home on old disks cannot know. So a home that has restarted lists its undecided commits
as `unconfirmed` until it has compared itself, and afterwards those that it found at the twin. Such a one can still vanish, if the twin never had it
and the home then loses its disks as well. Exit 5 in its place would keep a site that lost power and its twin from restoring that source.

**Tests.** `node/tests/doubt/doubt_test.go` cuts the link at each of the three crossings, and then empties neither site, the home or the twin, for a small backup and a stream.

The history check's three allowances for a commit that vanishes are gone. It lets the twin list `unconfirmed` only until the client is told, or after the twin has lost its log,
and the home list what the twin lacks only while it is alone. Four tests that waited for the home to list a pending commit now read its log, and one that required that listing requires its absence.
Two fault scripts waited in the same way, and now ask for the source's usage.

**Cost.** One more crossing and one more entry in the twin's log for each commit or group. A link that fails at that step gives exit 6 for a backup that is saved.

**Attacked.** Commits were [stopped at each crossing](D1-decision-by-number.md), with each mix of disks. The listings agreed, and none changed once it had settled.

**Why the rest has no fix.** Take two pasts. In one, the link fails before the twin hears of a commit, and the home loses power. In the other, the home's machines are copied at that same moment,
the commit is acknowledged, the twin is destroyed, and the copies are started. The home's disks and marks are the same in both. In the second it has the only copy of a saved backup, so it must list it, and so it does in the first.
The marks could tell the two apart only where they have stayed, and they count a commit up to a second late. To go by them would hide a saved backup, which is worse than to drop a row that said `unconfirmed`.
`TestKnownBug_L12_AHomeThatListedItsCommitAloneLosesItsDisks` shows the first past.
