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
