# Resuming an interrupted backup

## The problem

An upload that was silent for five minutes was ended, and two cycles later its chunks were gone. A laptop that slept for 35 minutes
sent everything again, so a first backup that needs more than a day's uptime might never end.

## Options

These were compared by reasoning.

| Option | Why not, or why |
| --- | --- |
| Keep the upload open for days | It would pin an erased parent, and hold up every cycle or need an epoch that never ends. |
| Commit what there is as a hidden backup | It would need a key, and be one more thing that erasure, cases and locks must find. |
| Spare every young pack for 7 days | Erased backups' bytes would wait too, and `gc` could not tell the two apart by source. |
| Spare the refs that the upload wrote, and let the next try claim them | Chosen. No promise rests on them, so they may go at any time, at either site. |

The next try reads the whole source again. Remembering where it had got to would need chunk keys on the client's disk.

## What it took

- A put's grant says that its chunks were written, and a checkpoint logs those refs apart from the claimed ones. Otherwise a try that had
  only found another backup's chunks would keep them for a week after that backup's erasure.
- Checkpoints came only when a cycle asked, every ten minutes. A client now also takes one whenever its age has grown by half, at least
  once a minute, and as it gives up.
- A commit drops nothing, since a scan for each of a night's small backups would cost every replica. The rows name the source's newest
  backup, and cleanup passes over them once that is another.
- `gc` may start while a dead client's upload is still open. So it marks open uploads as released, and a live one takes the mark off with
  the checkpoint that `gc` asks of it anyway.
- After a site comes back on old disks they are released, since the twin may have reclaimed what they name.

## Never a refusal

Releasing them at four fifths full is not enough: one large backup can take the last fifth within a cleanup interval. So a put that finds
no room starts a cleanup, and is told to try again. The client used to keep its checkpoint waiting while it repeated a put, and cleanup would
have waited for that checkpoint, so a checkpoint now goes between two tries. The test found two more faults:

- A disk with less room than one shard did not count as low.
- One site was still full after the cleanup. We take it that the twin had not yet heard of the upload's end, so that its first cycle still marked
  the chunks. Making room now runs cleanup twice, and 30 runs passed where about half had failed.

A cleanup that takes over a minute outlasts the client's patience, and that backup exits 5.
