# F64: A PUT that fitted its quota was refused until another upload's parts were dropped

Fixed.

**Found by** CI, in the step `G9 right requests are taken` of `TestEndpoints`.

**How it showed.** A bucket had 12 MiB in two multipart objects, under a quota of 14 MiB. A PUT of 1 MiB straight after their completion got `QuotaExceeded`. On a busy machine the step failed in 28 of 60 runs.

**Cause.** A completed upload is charged twice until its parts are dropped, which happens in the background. [G9](G9-right-requests-refused.md)'s fix allowed for that at the commit, but not in the count that a node keeps while chunks are sent.

**Fix.** `recount` takes off what is charged twice. The step then passed 45 of 45 runs. A first test passed without the fix, since an object that directly follows its only part is charged nothing.

**Cost.** A node scans a bucket's open parts each time that it counts again, which is once a second while a bucket with a quota takes data, and before each refusal. The time was not measured.

**Test.** `TestF64_AnObjectThatFitsIsTakenBeforeAnothersPartsAreDropped`.
