# N76: the commit of a parked backup let a closed secret open again

In the simulation (`some+park`, seed 13104), a committed backup lost its key at one site. The twin gave it back, but without the twin the backup would have been lost. No release had it.

## The cause

A command that opens a secret names the record's revision, so that a repeat does nothing. But a parked record and the backup that it becomes both counted from zero.

1. A repair opens secret X on the parked record, at revision 0, and stores its shards.
2. The commit closes X, so the nodes destroy those shards.
3. The log applies the first command again, as any log may. The backup is at revision 0, so X opens.
4. The repair switches to X, and the old secret is destroyed too.

## The fix

A parked record now starts at revision 2^32. The node that parks it sets that, so every earlier log replays as it did.

The plainer fix, a commit that keeps the parked record's revision, was rejected. It changes how a log is applied, and a replay would then refuse a rewrite that had once succeeded, and lose that key.

The test is `TestR14_ASecretThatAParkedBackupsCommitHasClosedNeverOpensAgain`.

**Cost.** None is known.
