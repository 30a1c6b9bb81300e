# KE7: `status` exited 0 with an unhealthy answer, and promised redactions on full disks

Fixed.

**Who found it.** A tester (a model), on 0.8.0.

**How it showed.** While a node kept restarting, `status --wait-healthy --json` exited 0 and printed `"healthy": false`. With the disks filled by another program, it said that redactions work, and `redact` exited 5.

**Cause.** The command waited, and then asked again for what it printed. The sentence about redactions was a fixed one.

**Fix.** The wait goes on until the full answer is healthy, and the exit code goes by that answer. Each node reports whether it has room for an urgent pack, and the sentence goes by those reports.

**Tests.** `TestKE7_AWaitForHealthGoesByTheAnswerThatItReturns` and `TestKE7_RedactionsAreSaidToWorkOnlyWhileTheyHaveRoom`.

**Cost.** One field in a node's report.
