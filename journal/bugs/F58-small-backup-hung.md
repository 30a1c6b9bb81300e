# F58: A small backup hung in its commit, once

The endless wait is fixed. What held the node's handler up that one time is still not known.

**Found by** the recorded check, with seed 101 and `--only skew,cut,kill_site,roll_back_site`.

**How it showed.** A backup of about 1 MB with `--park` and `--site west` was stopped after seven minutes. It had begun eight seconds after east came back on old disks, while east was copying packs. Its client was waiting for the answer to its first `Save`, and the node answered its pings. Later cuts and restarts of east did not free it. Nothing was committed, and other backups went on. The machine was short of memory at the time.

**Cause.** A caller waited for as long as the node answered pings, and the node answered them whatever its handlers did. The deadlines inside a handler are only contexts, so one step that ignored its context held the client for good. A group that stuck before its commit also held up all of that node's later groups that were not full.

**Fix.** The connection that answers the pings watches its handlers (`wire/stuck.go`). A handler advances whenever a call or a batch that it waits for succeeds. After five minutes without that, the client is told that the outcome is unknown, whether or not the handler returns. It then goes on as after a broken connection, at another node. The node logs `a call got no further, and was given up`, once an hour with all its goroutines, so the next such hang names its place.

The limit is a day where one step may rightly take hours: `gc`, `check`, cases, redactions, previews, changes of nodes, the queues of large backups, and calls between nodes. A node's call for a client ends with the client's. A group holds up the next for two minutes at most.

| Other option | Why not |
| --- | --- |
| A deadline in the client | It cannot tell a stuck node from a thin link, or from a commit that reads a large tree. It would not help the clients of 0.6.0 either. |
| Five minutes for calls between nodes too | A sweep or a compaction can work for longer without making a call, and would never finish. |

**What did not find the step.** Runs with those faults, over 85,000 requests in all, did not repeat it. The whole path of a `Save` was read twice: the transport, the comparison with the last backup, the groups, the index, the claims, the keys, the packs, the log, the marks and the relay to the twin. Each wait for another node has a deadline, but for the last question about the key at the twin, which a restart of east would have ended.

**Cost.** One more context for each call. A handler that never returns keeps its memory.

**Tests.** `TestABackupGetsPastANodeThatIsStuckInIt` forces the hang at four steps. See also `TestAStuckGroupDoesNotHoldUpItsNodesLaterOnesForGood` and `TestNoCallWaitsForEverOnAHandlerThatGetsNowhere`. `TestASlowHandlerMayTakeHours` had demanded the bug, with a handler that did nothing for two hours. It now gives those hours to each kind of handler that may take them.
