# J5: A case closed over the patient's data

Fixed. Relative paths have lookalikes, a PUT counts from its first byte, and all versions of the files are compared.

**Found by** a tester (a model), with `relative-case-closes-over-lookalikes` and `case-closes-over-a-running-put`. The limit of 4,096 versions was left over from [N6](N6-case-closes-over-snapshots.md).

**How it showed.** A case on `patients/4471` closed over `2026/patients/4471/note`. A case closed while a PUT of 100 kB under its path was being sent, which then got 200. A renamed snapshot was missed if its unchanged files came late in a large folder.

**Causes.** The search for lookalikes dropped relative paths. A small PUT read its body before its backup began, so its age was zero. A case kept 4,096 fingerprints, and often only half as many, since those that it knew counted against each backup's share again.

**Fixes.** A relative path makes lookalikes by its last name in each source where the case has no absolute form of it. Its neighbours are judged below each backup's top.
Three older tests then failed, since streams with equal bytes and times became each other's lookalikes. What was on no disk now gives no fingerprint.
`Job.Began` carries the time of a PUT's first byte, and a first attempt that is older than a closing's grace asks whether one was missed.
That alone was the first fix. But the answer allows for the clocks' skew, so every slow small PUT would have got 503 for 15 minutes after a closing.
A body that takes over a second now gets an upload, for which the closing waits. The question remains for an endpoint that is frozen or cut off.

Fingerprints past the limit go into the case's reserve (`cases/reserve.go`), which never leaves the servers. A review that finds nothing to redact searches once more for each MiB of it. A fingerprint that shows a lookalike joins the ordinary names, so clients of any release see that lookalike.

| Option for the fingerprints | Result |
| --- | --- |
| Pack them tighter, or use a Bloom filter | Not built. It moves the limit to some hundred thousand, past which a case could not close, or all folders would be lookalikes. |
| Keep a case open past the limit | Not built. A large folder could then never be erased. |
| Compare before the redaction, and store nothing | Not built. It misses a snapshot that is saved between the redaction and the closing. |
| A reserve, compared in passes | Chosen. At first the promoted fingerprints were dropped by the very limit that they had to pass. The test showed it. |

**Cost.** About 30 bytes in cell 0 for each version of a file, until the case closes. One more pass over the sources' trees for each 30,000 versions, which was not measured at scale. The reserve needs format level 3.
A restore's warning and the state in `case list` go by the ordinary names, so they know of such a lookalike only after a review. A case on a relative path needs more rulings. A small PUT that takes over a second is stored as a large one is.

**Tests.** The four `TestJ5_` tests in `findings`, and `TestACaseErasesAllOfThePatientAndNothingElse`.
