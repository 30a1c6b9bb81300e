# CH2: `--job` let a rollback take another folder's backup

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), with `job-flag-lets-a-rollback-take-another-folder`.

**How it showed.** A source saved two sites. `restore latest site-a --delete --job fullest` replaced site-a by site-b's files, and exited 0.

**Cause.** The command ran the guard of F1 only without `--job`, though a name, a pattern or `fullest` can take in several jobs. A plan's step with `job` or `saved` skipped it too.

**Fix.** The destination is now part of the request, and [the choice](../choosing-a-backup.md) refuses a rival that `--job` takes in. The guard always runs, and passes over only what the filter has ruled out.
Without `--job`, a rival of the same paths is refused too, unless the chosen backup has all of it: a quick backup would leave its excluded folders as the attack left them.

**Cost.** Such rollbacks need `--job` or an ID. At first so did any within 65 days of adding an exclude to an unnamed job. Two older tests showed that to be plain use, and such a rollback destroys nothing that is excluded, so it still gets only a note.

**Tests.** `TestCH2_NoJobFlagLetsARollbackTakeAnotherFolder` in `e2e/backups`, and the scenarios in `internal/client/choose/testdata/choices.txt`.
