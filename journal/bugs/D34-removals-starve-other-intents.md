# D34: Unfinished removals could keep the leader from all later intents

Fixed. The leader takes up undecided intents and decided ones under separate limits.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** By reading. With three nodes down no removal can be finished. Past 65,536 of them, as after a large expiry, a commit or a change whose driver had died was never settled.

**Cause.** One pass looked at the first 65,536 intents in the order of their IDs, and the next at the same.

**Fix.** `catalog.ToPursue`.

**Test.** `TestR5_UnfinishedRemovalsHideNoLaterIntentFromTheLeader` in `catalog` fails with one limit for both.

**Cost.** A pass reads every outstanding intent.
