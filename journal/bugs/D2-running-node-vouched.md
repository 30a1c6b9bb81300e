# D2: One node that kept running vouched for a cell that had lost part of its log

Fixed. Only sure voters count, each new life compares itself with its twin, and a client checks a life that is cut off against the twin.

**Who found it.** The review of 0.4.0.

**How it showed.** One voter was paused while the others accepted a lock and an erasure, and then went back to older disks. The cell was healthy at once. It
restored the erased backup, and let the locked one be erased. One old disk and one empty one were enough, with two more voters down.

**Cause.** The comparison was skipped on the word of any node that had never restarted. That shows that the node has lost nothing, not that it had everything.
Underneath, the poll allowed for one old disk among five answers, and for no vote or acknowledgement that was in flight across a rollback.

**Fix.** A run of a node takes part in one *life* of its cell, and counts only once it is *sure*.

- The node with the best log begins a life. It draws the token, and names as founders the runs that have just answered its poll. They are older than the
  life, so they cannot have forgotten anything of it.
- A later run only listens: it does not vote, confirms no read, and acknowledges only what is committed already. It is sure once an entry that it proposed has been
  committed by the others.
- When fewer than a majority are sure and a new life could begin, the running nodes close everything and start again. So no stage, request or cache of
  one life reaches the next, and `rebuild` needed no new rule: it takes a cellmate's stage only in its own term, and no two lives share a term.
- A node takes a new fence of the twin's only after a read of its own log has succeeded. Otherwise a node of an ended life could fetch the fence that was moved to shut it out.

**Why a life loses nothing.** Say that node A acknowledged an entry or voted, lost that with its disk, and has become sure again through its entry E. If the same leader
committed E, it lies after the entry, so A has that again. A candidate that holds A's old vote asked for it before E existed, so its log lacks E. E is on four
sure voters other than A, the candidate needs three of those six, and so one of them refuses it or had voted before, and then could not have acknowledged E in the
older term. If that voter had forgotten its vote too, the same argument applies to whichever became sure first.

**Tests.** These fail without the fix:

| Test | Shows |
| --- | --- |
| `TestR16_ACellOnOldDisksAsksItsTwinThoughANodeRanAllAlong`, `TestR16_ANodeThatRanAllAlongDoesNotVouchForAnotherHistory` | The erased backup was restored. |
| `TestR16_AnUnsureVoterHelpsToCommitAndReadNothing` | A restarted voter counted at once. |
| `TestR16_ANodeOfALifeThatIsOverCannotPassTheTwinsFence` | The command landed. |

`TestR16_NoLifeLosesACommandWhateverHappensToDisks` puts any number of disks back and forward while messages outlive their senders. The
[wider simulation](../wider-simulation.md) does the same to whole nodes.

**Cost.** One entry for each restart of a node, and a token and a bit in each envelope. When four of seven voters restart together, the other nodes restart too, and the cell
compares itself with its twin: with the twin away it then only reads. A failed attempt to begin a life costs the node that made it a restart.

**What we tried first.** The rule as first reasoned made a node sure once it was OPEN, and had the leader log a new life while the running nodes went on.
That leaves a vote in flight: a read can make a node sure without touching any log, so the candidate still wins. And nodes that restart because of the new life
could take away its majority, and so cause the next. Leaving before the new life begins avoids both.

**Attacked.** Old disks also hold an old roster. In a cell of fourteen, five former voters began a life while the seven of the newest roster went on out of their reach, and
those denied a backup that the others had committed. Now a life [ends once its twin is ahead](D30-twin-ahead-of-running-cell.md): within a second or two of a commit, and two minutes of a lock or hold.
`TestR16_ALifeEndsOnceAnotherOfItsCellHasGoneOnWithoutIt` shows it. Neither life can lose or erase anything meanwhile: the twin decides each change, and an erasure needs all but two of the cell's nodes.
A life that is cut off from the twin marks its answers, and the client then finds it behind by the twin's counts, or by the backup that it denies. No count shows a lock, a hold or a case.
For those the twin's nodes give the [last such entry](D44-marks-miss-locks.md) of each trail that both sites have had, and the client asks the node whether its log has it. For holds on sources they give a revision, and the two listings are then compared.
`TestR16_ARivalLifeThatIsCutOffHidesNoLaterProtection` fails without that. A client that reaches nothing but the old life cannot tell it from a site that is only cut off, as in [X1](X1-whole-machines-go-back.md).
A twin that had restarted gave no such entry: [D55](D55-restarted-twin-vouched-for-no-lock.md).
To compare every listing during a cut was rejected: a lock in doubt would close the home's listings until the link mended (`TestR16_ASiteThatIsOnlyCutOffListsWhatTheOtherHasLocked`). A hold on a source that is in doubt does close those that it covers, under `--site`.
Demanding so many answers that no rival could exist was rejected: a cell of sixteen would then not start with four nodes down.
