# Leads on the tests and judges

| Lead | Verdict | Why |
| --- | --- | --- |
| A wrong clock switches checks off for the rest of a recorded run. | Mended | Locks and marks are always checked. An approval, a token or a certificate is excused only by a clock that was fast enough to end it, in its own time. Two checks of dates pause for a source that has met a wrong clock. `not-expired` spares only a backup that was made while a clock was wrong. |
| Some commands may exit 1 for any reason, and an approval's uses are not counted. | Mended | `ANSWERS` and `uses_of_approvals`. The second charges greedily, and may raise a false alarm. So may an exit 6 that has redacted nothing. |
| Three earlier mends of judges are wider than their reasons. | Mended | Condemned slots excuse only a parked backup, only the holds on a damaged one are released early, and only a fast clock ends a token. |
| `judge/linear.py` drops each read of a value whose write has an unknown outcome, and lets a repeated completion get either answer. | Mended | Every read and refusal now counts. Only while the sites are apart may they differ about such a write, and only until the next is acknowledged. A repeat succeeds just while its version is the newest. |
| `lone_site_approves_recovery` passes a lone site that asks for an approval by both. | Mended | That is now `refused-by-lone-site`. |
| The judge does not expect `case redact` to find a case closed after a closing that exited 6. | Not settled | Seen once. |
| A node of a development cluster stopped with nothing in its log. | Not settled | Seen three times on an overloaded machine that several testers shared, once while it was out of memory. Its process IDs wrapped within minutes, so another tester's kill may have hit it. That is a guess. It did not recur in 7,113 exits whose causes were noted. |
| A short history of faults once ended with "demand hung". | Not settled | It was on ten overloaded cores, and the message did not say which demand. It does now. Fifteen more runs, three at a time on three cores, passed. |
| A live backup that had once been parked kept four key shards of an earlier wrapping. | Partly settled | It did not recur in 160 parked backups. With such shards put back by hand, 12 erasures left none. Why upkeep missed them is unknown. |
| A client ended by SIGKILL in a tester's run, which its rig had not sent. | Not settled | Once in 26,307 requests, on the machine that testers shared. The kernel logged no lack of memory. The product sends that signal only to a dump's command and to a development cluster's nodes. |
| A test that cannot make its file system skips, even in CI. | Not settled | One cause was a clash of names, which is mended. |
