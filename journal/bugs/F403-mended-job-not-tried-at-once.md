# F403: A mended job was not tried at once

Fixed.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A job failed at its own time in the window and was mended 15 seconds later. It was not tried in the next 40 seconds.

**Cause.** The change cancelled the retry, and the run was then spread like a catch-up, over up to 11 minutes.

**Fix.** A change to a job whose last run failed counts as a request to run it.

**Cost.** All machines on which the job failed start as they hear of the change, as after `job run`.

**Test.** `TestF403_AChangeTriesAJobAtOnceOnlyIfItHasFailed`.
