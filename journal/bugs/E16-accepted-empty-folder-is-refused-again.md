# E16: An accepted empty folder is refused again after another job's backup

Open. No fix was tried. Release 0.6.0 has it too.

**Found by** a tester of the fixes (a model).

**How it showed.** An emptied folder was saved with `--allow-empty`. After a backup of another folder, its next backup was refused as newly empty. Nothing is lost, but it drives users to a standing `--allow-empty`, which sets off [E15](E15-another-job-accepts-a-missing-mount.md).

**Likely cause, not traced.** The client looks for the folder's old contents in the parent, which is the other job's tree. The catalog also goes by the larger of the source's and the series' counts of files.

**Test.** `TestKnownBug_E16_AnAcceptedEmptyFolderIsRefusedAfterAnotherJob`.
