# A29: `audit verify --since` reported a rewrite for entries that were only moved

Fixed. The check puts moved entries back where they stood, and passes if they then give the hash that the earlier check saw.

**How it showed.** Found by a tester of the operator's tools. East served a restore alone on old disks, and was verified. West returned, the entry was moved, and `--since` that check exited 1 for ever.

**Cause.** A moved entry has another number and hash, and nothing let `trail-moved` account for that.

**Fix.** That entry says how many were moved, and from where. The client chains them again from there, so one that was altered or dropped still fails.

**Test.** `TestACheckOfASiteAloneOnOldDisksStillHoldsOnceItsEntriesAreMoved` in `access`.

**Cost.** Such a check reads the trail a second time. Someone who rewrites both sites can put entries ahead of those that a check saw, if they also record `trail-moved`.

**What was rejected.** Exit 5 for every check at a site that has yet to meet its twin: after a restart on the day that the other is lost, the trail could not be verified at all.
