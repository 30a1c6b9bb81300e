# Z1: Two jobs' dumps of one name expired each other

Fixed in 0.8.0. Released in 0.7.0 and earlier.

**Found by** a tester (a model) who went through other tools' public bug reports.

**How it showed.** Two jobs dumped two databases of one machine, both as `dump.sql`. Under `--daily 35 --lock-monthly 7y`, the second kept only its newest night and never got a lock. Two disks under one name fared the same.

**Cause.** A stream's series was its name alone. The job was only a label.

**Fix.** A stream's or an image's job is part of its series. Each site [reads the jobs of stored backups](../jobs-of-stored-dumps.md) after `upgrade finish`, and no stream expires until it has.
A job of paths is still known by its paths, so that nobody can expire backups by editing a job under its old name.

**Weighed.** `job set` could refuse the second job. That would miss dumps from cron, and the jobs that are stored already.

**Tests.** The `TestZ1_` tests in `node/tests/expiry`, with restarts, old disks, parking and redaction, and one in `formats/policy`. Four of the former fail if the job is left out of the tag, and two if stored streams do not wait.
