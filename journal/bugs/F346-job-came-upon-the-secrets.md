# F346: A job saved the secret folders under another name

Fixed.

**Found by** a tester of the clients (a model), who saw it once. A developer (a model) reproduced it.

**How it showed.** A job saved a folder under which `/run` was bound, and the backup had a key from `/run/credentials`. The same held for a bound `/etc`, and for a folder that holds the target of a linked `/etc/lockvault`. The cluster's own credentials were still skipped by their content, but other keys were not.

**Cause.** [I11](I11-job-saves-the-key-through-a-link.md) checked only the named paths. Under those, the folders were excluded by their usual names alone.

**Fix.** The agent finds each place at which a link's target or another mount shows such a folder, or a part of it, and excludes those that lie under the job's paths. A hard link to a single file, or a mount that is made during the run, is still caught only by content.

**Cost.** Such a job has one more pattern, so its last backup from before stays until it is erased, and the timer does not stand down for that path.

**Test.** `TestF346_NoJobComesUponTheSecretsUnderAnotherName`. Its mounts need root. The first case was run with the real agent, before and after.
