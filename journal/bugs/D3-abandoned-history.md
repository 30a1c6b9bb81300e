# D3: A node with a history that its cell had given up was let back in

Fixed. No two branches of a log share a term, and a node whose log does not fit copies the cell's state before it takes part.

**Who found it.** The review of 0.4.0.

**How it showed.** Seven nodes started on old disks, caught up from the twin and went on. The eighth came later with its newer disk. It kept its own state for good, denied
committed backups, and handed its state to a rebuilt twin. With a higher term it won an election and stopped the cell.

**Cause.** Both branches had the same lineage and used the same terms again. Raft takes an equal term and index for an equal log, and never looks below a node's commit index.

**Fix.** Each [life](D2-running-node-vouched.md) leaps to a random term, which is its token, and the charter lists where the last 128 terms began. So a poll shows
exactly whether one log holds what another has committed. A node that does not fit copies a member's state, and keeps its Raft ID, so a fork costs no voter.
Envelopes of another life are dropped, and make their receiver poll.

| Question | Answer | Why |
| --- | --- | --- |
| Which branch begins a life? | The one that keeps what most nodes have | By term alone, one abandoned disk could overrule seven current ones. |
| When may a node drop what it has committed? | Once the cell's life is confirmed, or the twin is complete, or the operator forces it | With the twin gone, that log may be the only record. This also covers a log of another lineage. |
| What if it has more than a life that is not confirmed? | That life ends, and the next begins from this log | Such a life has acknowledged nothing. Otherwise an operator who puts the right disks back one at a time would have each overwritten. |
| Logs of 0.4.0 | Compared by checksums of their last 1,024 entries; in doubt the node copies | Their terms prove nothing. |

A node that 0.4.0 had let back in, and that has since applied more than those 1,024 entries on top of its own state, cannot be told from its log. [D38](D38-stray-state-outlived-upgrade.md) tells it by its state.

**Tests.** `TestR16_ANodeThatStartsLateTakesTheHistoryThatItsCellWentOnWith` has whole nodes. In the cell, `TestR16_ANodeWithAHistoryThatTheCellHasLeftCopiesTheCells` has
twelve cases: longer and shorter branches, late or together, named terms or not. `TestR16_ARunningNodeGivesUpAHistoryThatTheCellHasLeft`,
`TestR16_ALifeThatIsNotConfirmedGivesWayToDisksPutForward` and `TestR16_ANodeKeepsWhatTheCellHasLostUntilALifeIsConfirmed` have the rest. All fail without the fix.

**Cost.** Up to 2 KB in the charter and in each poll. One entry for each life. Terms last for 16 million lives. At the upgrade, a node that starts long after its cell copies the state once.

**A guess that failed.** The leader counted a voter as live until it had been silent for 1.5 s, so a cell looked healthy while a node of the last life had yet to restart. It now counts only those that it has heard to be sure.

**Attacked.** By reading: copies of a member's state that are cut short, a best log on a learner, two nodes that begin lives at once, and a late word to end a life. Nothing came of it.
