# Noticing ransomware

## The problem

In a trial of 0.5.0, all 2,369 files of a machine were encrypted, and the dashboard said "ok". The client printed 19 MiB new against a usual 77 KiB, but the servers kept no such figure.
A policy of seven dailies would have expired the last good backup a week later.

## What to count

| Option | Verdict |
| --- | --- |
| The client's own figures | The client is the machine that was attacked. |
| Bytes that the upload wrote | They depend on what other machines have stored, and say nothing of files. |
| Rows that the catalog has already | Size and number of files do not change when files are encrypted in place. A refset has neither lengths nor files. |
| A comparison of trees after the commit | It would read two trees and two keys again for each of 52,000 backups, and need a second change at both sites. |
| **Chunks that the last backup's refset lacks, counted while the gateway checks the tree** | Chosen. Both are in memory already. The record grows by about 15 bytes. |

Only the last was built. In one profile of a night of 7,800 small backups, counting took 0.01 s of the nodes' 16.7 s of CPU, and encoding the new field 0.02 s. Those are single samples. Large backups were not profiled.

## When to raise an alarm

- **Only replacing counts.** It is the lesser of what is new and what has gone. A patch day, or a new folder of scans, mostly adds.
- **Files count as well as bytes,** since ransomware often encrypts only the start of each file.
- **Shares are compared by their odds.** "Eight times the habit" could never be reached by a database that changes 20% a night. Eight times the odds is 67% there, and 10% for a quiet laptop.
- **The habit travels in each record,** so a commit reads no history, and expiry takes none away.

## Which backup is the last normal one

The night after an attack is quiet again, and putting the files back raises a second alarm. So "the newest unmarked backup" and "the one before the last alarm" can both be encrypted.
`last-normal` goes back before the first alarm of 30 days. The price is that a false alarm sends it back too far, for which there is `--alarms-since`. There is no way to dismiss an alarm for good.

## False alarms

One run each, on 16 nodes. `bench night` prints any false alarms under each night, and has them as `false_alarms` in its JSON.

| Workload | Backups compared | False alarms | Without the floors of 25 files and 16 MiB |
| --- | --- | --- | --- |
| `bench night`, nights 2 to 5, with patch day | 208,000 | 0 | At a twentieth of the scale: 130, 126, 20 and 20 a night, of 2,600 |
| `bench night --real --scale 0.1`, nights 2 to 30 | 1,856 | 0 | 40 in each of nights 2 and 3, and none later |

The first row says little about the habit. Its machines have 2 to 30 files, and too few change to pass the floors, which is what those are for.
In the second, 40 is the number of images and dumps, whose one file changes every night. `--real` was not run at full scale, and no real machines have been measured.
The full night's closing check of restores did not finish, since its cluster's folder was deleted by mistake. A run at a fifth of the scale passed it, also with no alarm.

## What is still missed

If one backup finds encrypted copies beside the originals, and the next finds the originals gone, neither has replaced anything. Carrying last night's additions forward would catch that,
but would also raise an alarm for every large folder that is added one day and removed the next.

## The exact rules

[The manual](../docs/ransomware.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### What counts as unusual

A job's usual change is the highest share that it has replaced. That fades by an eighth with each backup or each day, whichever is more. A new job starts at 20%. One unusual backup does not raise it, but two in a row do.
A rise that caused no alarm counts only after 20 hours, so that backups which run during an attack do not raise the limit step by step.

`list --json` has the verdict in `unusual`. Its `new_bytes` counts the bytes in chunks that the earlier backup lacks, and `changed_files` the files that have any. Both are null if there was nothing to compare with.

Parked backups are compared like any other. If one turns out to belong before a backup, or the earlier one could not be read at first, that backup is compared again within seconds. This may add a mark that `backup` did not print, or withdraw a false alarm.

### A job that is new or edited

Other paths or exclusions make another job. Its first backup is compared with up to eight jobs whose paths overlap and that ran in the last 30 days. It takes over the usual change of the one with the same name, or else of about the same size.

That backup is unusual only if the new contents are under another job's own file names, to which up to two extensions may have been added. So an edit raises no alarm, and hides no attack.

If another job has already saved those contents without an alarm, the backup is doubtful, since either job may be its former self. A name settles that.

### Files that were missing for a while

Files that a backup [could not read](../docs/retention.md#what-replaces-a-backup) are compared, once they are back, with the last backup that had them. So are files that were deleted and come back under the same names, or with one more extension, if a tenth of the job went missing in its last 30 days and 256 backups. The last four such losses are looked at.

Ordinary change adds up meanwhile. Files that return after ten backups may differ by eleven times what is usual, up to two thirds, without an alarm. After two alarms for files that came back, that counts as usual for the job until 60 days pass without a return.

### Doubtful backups

A backup is **doubtful** if it may be bad, but has an ordinary explanation too. It raises no alert. `backup` and `list` show the mark, and policies keep the same backups as after an alarm.

| What the servers saw | It may only be |
| --- | --- |
| A backup kept its size, but lost over half of its chunks, as a wiped disk does. | A disk that was trimmed. |
| A job's first backup lacks many of another job's files, and has as many new ones under other names. | One exclusion swapped for another. |
| Files that could not be read for a while have changed by more than one night would explain. | Ordinary change that has added up. |
| A check had to be skipped, since an earlier backup could not be opened or an old client did not say what it could not read. | An outage. |

### How `last-normal` chooses

`last-normal` looks at the 30 days up to the source's newest backup, and finds the *first* alarm of any of its jobs. The nights after an attack look quiet, and putting the files back raises an alarm of its own.
It then takes the job's last backup that is no later than the one with which the unusual backup was compared. If the job has none, it takes one of the job that it was first compared with. With no alarm, it takes the job's newest backup.

It passes over shrunk and damaged backups, and exits 4 if none is left. If a doubt would change its answer, it exits 2 and names the backups on either side. `--alarms-since` passes over earlier alarms and doubts.

Erasing an unusual backup does not end its alarm once the job has run again. A backup with its own `--keep` still expires during an alarm, and an officer can still erase one. Only a lock or a hold stops both, and only a [quota](../docs/quotas.md) bounds how much a source's alarms can keep.
The report lists a source for three days after an alarm. The alert needs the [dashboard's metrics](../docs/monitoring.md#metrics).
