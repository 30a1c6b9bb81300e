# A23: A crowd of small requests from one machine took gigabytes

Fixed. Calls that are small to send and large to answer take turns, eight of a credential's at a time.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A thousand `find` calls at once, over a backup of 40,000 files, took a real node from 53 to 2,271 MiB. As many commits of 200 bytes, whose root opens to 4 MiB, took 2,169.
A node lets in sixteen times as many calls.

**Cause.** The budgets count what a request weighs, and not what its answer takes to make.

**Fix.** Such methods have the trait `Heavy`, which gives them turns and lets a reply be dropped for want of room. A commit checks its root in a shared buffer, and opens it only in its turn.
The same searches now peak at 95 MiB. Reads of chunks were bounded already, by their own gate: a thousand took 1.7 GB.

**Tests.** `TestACrowdOfSmallCommitsFromOneMachineTakesLittleMemory` (`e2e/storage`), `TestACredentialsHeavyCallsTakeTurns`, and `TestANodeMakesACredentialsNinthSearchWait`, which fails unless a node really gives those turns.

**Cost.** A credential's ninth search at one node waits. A root that comes with its commit is opened twice.

**A gap.** On busy cores the test once measured 320 MiB against its limit of 300, where 50 to 70 are usual. By reading, each check of a root that is preempted keeps its buffer, and those checks had no turns. They now have.
The check of a Put's chunks had the same shape: 400 puts of a few kilobytes took a real node from 44 to 1,232 MiB. Now every check of a chunk or a root takes one of its credential's eight turns, which `TestACrowdOfSmallPutsFromOneMachineTakesLittleMemory` shows.
So one credential's uploads keep at most eight cores of a node busy with checks.
