# N74: two runs of an approved command withdrew each other

The recorded check ran one approved invitation at both sites at once, while cell 0 was electing a leader. Both runs exited 8, and each said that the other had
taken the approval. Nothing was issued. No release had it.

## The cause

An approval passes to a later request once the earlier one is withdrawn (R29). The guard never asked whether the later request could itself still act.

1. Run A marks the approval, and its try fails before the act.
2. Run B withdraws A, and marks the approval.
3. A's client tries again. The guard takes that for a newcomer, withdraws B, and gives the approval to A.
4. Both acts are refused, since both requests are withdrawn.

The earlier test of eight racing runs missed it because no try failed there, so each run asked the guard once.

Reading that code showed a second way to the same end. If cell 0 starts again after step 1, its log cannot prove that A has not acted. B was rightly refused then, but it
had withdrawn A for nothing, and its new request overwrote the record of A's approval. So A's next try was refused too.

## The fix

- The guard first asks the log whether the request may still act. One that is withdrawn, or whose ticket has perished, neither spends an approval nor withdraws another request.
  An approval moves only after its holder is withdrawn in that same log, so a run that sees its rival's mark also sees its own withdrawal.
- An approval that was marked before the cell started again stays with its request. A rival withdraws nothing, and its new request gets a record of its own.

Neither lets a new request use an approval, so one still acts at most once.

| Rejected, by reasoning | Why |
| --- | --- |
| A run that finds itself withdrawn starts again under a new request | Two runs could withdraw each other without end. |
| No taking over until the first ticket has perished | The repeat after an exit 5 would wait two minutes. |

The tests are `TestN74_ARunThatHasLostItsApprovalCannotTakeItBack`, which gave both messages before the fix, and `TestN74_AfterARestartAnApprovalStaysWithTheRequestThatHasIt`.

**Cost.** It was not measured.
