# H12: A job's short `keep` that was approved for scratch files served for any

Fixed.

**Found by** a tester of the operator's tools (a model), by reading. A test then showed it.

**How it showed.** An officer approved `keep: 1h` for a job that saved `/scratch`. The administrator then gave that job `/home`, with no approval.

**Cause.** The request's text, and the check for an unchanged job, had only the name, the sources and the keep.

**Fix.** Both use one text, which also names what the job saves and leaves out. So changing those in a job with a `keep` needs approval again.

**Cost.** With two officers, every change to what a job with a `keep` saves needs an approval. Requests for such jobs from before the upgrade must be approved again.

**Test.** `TestH12_AJobsKeepIsApprovedOnlyForWhatItSaves`.

**A bug of the fix.** The job's paths entered the audit trail with the request's text, as a tester of the fix (a model) found. The trail now gets only a text's first line, and the refusal too. The text also lacked `exclude-caches` and `lock`.
