# A property test of jobs

## The problem

Release 0.7.0 guessed which job had made a backup, and each patch of the guess passed its own test and broke another schedule. The [rules that replace it](lines.md) needed a judge that did not come from the same reasoning.
A tester (a model) who wrote none of the product's code built `internal/node/tests/joblines` from the four invariants in its package comment.

## The design

A seed draws three machines for 16 to 23 days, with quick, nightly, weekly and other jobs, named or not, and two dumps of one name. It adds imports, edits of paths and excludes, attacks, a cut link, redactions, expiries and erasures.
The cluster starts at format level 4, 3 or 2, and is raised on a drawn day. A history is plain data, so a failure prints lines that can be cut down and played again.

| Question | Choice | Why |
| --- | --- | --- |
| What is the oracle? | A model in which each file keeps a number through any renaming | It knows what was really replaced, which the nodes cannot. |
| How is "no other line matters" checked? | A control source makes the same backups, and then only one line's | Verdicts and bytes read must be equal. That needs no copy of the product's formula. |
| When must an attack be marked? | By the manual's table, from an upper bound on the line's baseline | An exact copy of the baseline would repeat its mistakes. |
| How do days pass? | The nodes' wall clocks are moved | Each simulated second costs processor time. Countdowns then stand still, so expiry is read from `policy preview`, and what is due is erased. |
| Which year is it? | 2100 | Simulated time begins in 2000, when every real file seems to change in the future, and clients read all of them again. |

The older test in `lastgood` stays. It draws wrong clocks, cut-off dumps, unread shares and emptied folders, which this one does not.

## What it finds in 0.7.0

It was run on the source of cd870ba1, with the two calls in `release_test.go` stubbed. Each of seeds 0 to 11 fails, and together they break all four invariants.

| Bug | Seeds | What the test says |
| --- | --- | --- |
| F336 | 4 and 9 | The nightly job replaces 48% and 33% of its files just after the weekly one ran, with no alarm. Without the weekly steps, both attacks are marked. |
| Z1 | 0, 2, 3 and 9 | One database's last dump expires, with no later dump of that database. |

The first draws did not find F336 in 16 seeds. The model then judged 0.7.0's records as leniently as any old ones, and few attacks fell between the two thresholds. Now one machine in three is quiet, and is attacked a day or two after its weekly job.
Both bugs also have a written history in `testdata`, so CI does not depend on the draw.

## What it found in the new rules

All four were fixed before the release, and have a history in `testdata`.

| Finding | Found by |
| --- | --- |
| A line's donor was chosen by size. After an edit on the night of an attack, that could be another job which lacked the files, and 156 of 158 encrypted files raised no mark. | Seed 23 of an earlier draw |
| A full and a quick job that took turns under one name counted as one, so `last-normal` gave the quick backup. | Reading the code behind seed 37 |
| After the first of two unusual backups was erased, `last-normal` gave another job's encrypted backup, and policies expired its last good one. | Seed 27 |
| That fix let an earlier backup stand in for an erased cut. Another job's good backup between the two then lost its 30 days. Both are now kept. | Seed 127 |

The four invariants alone allowed the first, since a line's first backup has no threshold of its own. So the test also demands that an edit hides no attack which the job would have marked without it.

The test at first excused one case: after records of 0.6.0, a job's first backup could miss an attack that another job had saved without an alarm. Such records were one line for each series, so the job's own last backup was no donor.
They are now told apart by the excludes in their manifests when donors are sought, and the excuse is gone.

## Where an invariant is read more narrowly than its words

| Invariant | Reading | Why |
| --- | --- | --- |
| 1 | It holds while the line's last backup is kept. | A fuller job can make that one expire, and the next is then compared with an earlier one. |
| 2 | A line's first backup needs no mark if another job has marked that attack. | The alarm counts for the whole source. |
| 2 | A larger line's further files start at 20%, and its second backup may go by that if it comes late. | Nothing is known of them. The model first lacked this, and called two such attacks missed. |
| 4 | A line is not running once its named job has run it for one stretch and gone back to another. | That is an edit which was taken back, and there is no second job to choose. |
| 4 | If the only running line has no whole backup up to the cut, an earlier line's may stand for it. | Its donor is then the last good backup. |

Verdicts are checked only for backups of level 4. Expiry and `last-normal` are checked at every level. The records of levels 2 and 3 are written by today's code, so they lack the fields that only 0.7.0 wrote.
A settled verdict must not change, except that the upgrade withdraws a stored dump's false mark of having shrunk. Dumps are too small to raise an alarm.
