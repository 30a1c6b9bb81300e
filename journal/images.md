# Disk images

0.5.0 could save a disk only as a stream or a file, and read all of it: 2,049 MiB where QEMU's bitmap said 21 MB.

## Building on the parent

The plan walks the parent's chunks beside the export's extents. A chunk that no dirty range touches is kept. The others are read, and neighbours are cut as one.

| Option | Verdict |
| --- | --- |
| Chunks of a fixed 64 KiB, which match the bitmap | It would read exactly the dirty bytes. But no chunk would match the same disk's earlier backups as a stream, or a file inside it that is backed up too. Not built. |
| Cut by content, and widen each dirty range to the parent's chunk boundaries | Chosen. A lone 64 KiB costs 80 KiB more on average, which is 2.25 times. |
| Fetch the ends of those chunks from the cluster | It trades a local read for a remote one. |
| Keep whole nodes of the parent's list without opening them | With 1% of a disk dirty at random, nearly every node of about 900 chunks is touched. Not built. |

The server chooses the parent, which is the source's newest usable backup. `--since` only has to name that one. So two disks in one source are always read whole.

## Figures

A disk of 16 GiB, which repeats 256 MiB of random bytes, got 2,621 new random writes of 64 KiB before each run. Full reads took 18.9, 18.9 and 20.9 s, and the
backups by bitmap between them 3.9, 3.1 and 4.0 s. That is a fifth, and misses the aim of a sixth. The client used 1.9 to 2.5 CPU-seconds, against 18 to 20.
Both kinds store about 400 MB, on 16 nodes that shared the client's three cores. An earlier series, whose full reads had almost nothing to store, gave 5.3, 4.6 and 5.1 s against 21.5, 21.4 and 26.9.

On an idle machine of 32 cores, full reads took 14.9, 15.2 and 15.1 s, and the backups by bitmap between them 2.53, 2.51 and 2.67 s, which read 900 to 907 MiB.
That is 5.9, 6.0 and 5.7 times as fast: just short of the aim.
Later, once [chunks could be split](finer-chunks.md), they took 2.70, 2.84 and 3.07 s, and one full read 13.6 s. That is a fifth again. The two states were not run in turn.

| Tried then, twice each | Seconds |
| --- | --- |
| Asking for the bitmap 2 GiB at a time, in place of 256 MiB | 2.90, 3.11 |
| That, and four samples at once in place of eight | 2.84, 2.81 |

Neither was kept. The bytes that are read would allow an eighteenth. The client reads at an even 400 MB/s for 2.4 s, where a full read gets 1,200, and the commit takes the last 0.4 s.
So something paces the whole walk, and it is not the export.

We suspected the parent's list of chunks and the sending of new ones, wrongly. A profile of the waits, for 8 GiB on three cores, showed the walk waiting for the readers for 1.1 of 2.2 s,
and the readers waiting for each other for 13.2 s in all. A full batch mostly ends within a dirty range. The next one must wait for that range's last cut before it goes on to its other ranges,
and that cut is the last thing that the first batch makes. So the batches run one at a time. A full read is spared, since it reads and cuts a whole batch before it waits.

Commit c6fc13b9 begins a new batch whenever a range does not fit. For 8 GiB on three cores, in turn, that took 2.09, 1.89 and 1.96 s against 2.19, 2.06 and 2.13, and one full read took 11.1 s.
That is only 7%, probably since the nodes need those cores to store the new chunks. It has not been timed with cores to spare.
It came after the release's last check, and is not in 0.6.0. By the code, sparse files with many short stretches wait in the same way.

## A wrong bitmap

A chunk's key is a hash of its bytes, so a sample needs nothing from the cluster. Regions take their turns by steps of the golden ratio. A hash, as for files, would
read an uneven share each night, and one contiguous thirtieth would take weeks to meet a large missed write. Ranges that have turned to zeros or from them are always checked.

A difference must mark backups that are already committed.

| Option | Verdict |
| --- | --- |
| Name them in the new backup's manifest | The flag would go when that backup expires, and would not exist if the full read failed. |
| A field in each backup's row | One two-site change for each of hundreds of backups. |
| A random chain number in each manifest, and a keyed record of a source's flagged chains | Chosen. It is one change, made before the full read. Only backups that were made by bitmap cost a look-up. |

The whole chain is flagged, and not its last 30 nights: a stale range that was overwritten before its turn was never checked.

## The recipe

Swapping two bitmaps and merging them back after a failure loses bits if the script is killed before the merge. So the lasting bitmap is only copied.
One transaction replaces it by a bitmap that has [the new ID in its name](bugs/N37-bitmap-of-a-clone.md). A kill at any point leaves it with too many bits, never too few.

## The NBD client

It is written here, beside the server, and shares that one's messages. A structured read may come in pieces, so the client checks that they cover each byte once.
Only the flag for zeros makes a hole: an unallocated range may still have a backing file's bytes.

A wrong guess: the test of a bad sector expected an error reply. qemu-nbd 7.2 closes the connection instead. A scripted server covers the reply.

## Telling one export from another

Each backup records where it was read from. The next uses a bitmap only if the export has the same name, and:

| Server | What must be as at the last backup |
| --- | --- |
| The same process as then | Each open qcow2 file that stores bitmaps |
| Another process that has qcow2 files open | All of those files, and one of them must store bitmaps. So give it a raw scratch file. |
| Any other | Its address. For a local one, this machine's name too. |

If the server has files or devices of the disk's size open, raw ones too, one of them must also be as then. A file is known by its path, inode, birth time and generation, and by its volume or subvolume. The backup sees a server's process and files only if that runs on the same Linux machine, and you are its user or root.

## The exact rules

[The manual](../docs/images.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Saving an image

Give each disk a source of its own. A file is saved as it is, so serve a qcow2 file with `qemu-nbd --read-only` to save the disk inside it. Everything but a file's holes is read, and an export's zero ranges are saved as holes.

The disk must hold still. If it cannot be read whole, or a file or a device is written meanwhile, the backup exits 1 and commits nothing. To be sure, it reads a device twice, and a file too if that may have a writer.
An NBD export cannot report writes, so export a snapshot, as [the recipe for QEMU](#backing-up-a-running-qemu-machine) does.

### Restoring an image

A device or an export must be at least as large as the image, and must be blank unless you give `--overwrite`. A device must not be mounted.
The whole image is written, zeros included, and what lies beyond stays. If the backup has several files, name one with `--path`.

The restore writes straight to the disk. If it fails, or the backup is erased meanwhile, the disk keeps the part that was written. Nothing more is sent once an erasure is acknowledged.

A [recovery plan](../docs/recover.md) restores an image only as a file. You can also [boot a backup](../docs/mount.md#booting-a-saved-machine) without restoring it.

### Reading only what changed

The backup reads the dirty ranges, and takes the rest from that backup. It also compares a thirtieth of the rest with the disk, in turn,
so all of the disk is read within 30 backups. It reads everything, and says why, if:

- `--since` is not the whole ID of the source's last backup, as when that one was erased, has expired or is damaged.
- That backup was not made with `--image`, or has another name or size.
- The export lacks the bitmap.
- The bitmap's name lacks that ID, unless you give [`--trust-bitmap`](#clones).
- That backup was read from somewhere else, so it may be [of a clone](#clones).
- A sample differs, or a range that the bitmap calls clean has turned to zeros or from them.

If a sample differs, the bitmap has missed a write. Look for what wrote to the disk behind QEMU's back, or cleared the bitmap.
The new backup is whole, and exits 0. But all that were made by bitmap since the last full read are flagged as `suspect`.
`list` shows that, a restore or a recovery warns, a rehearsal fails, and the audit trail has a `flag` entry. With [`--park`](../docs/site-away.md), one site takes the flag alone, and passes it on.

### Backing up a running QEMU machine

A backup that fails or is killed loses nothing of the bitmap. Its name holds the last backup's ID, so a clone or an old copy of the disk is never taken for this one.

The scratch file needs room for all that the machine overwrites during the backup. If the script is killed, that file keeps growing until the next run.

| If | Then |
| --- | --- |
| The machine has an I/O thread | The recipe refuses, since QEMU 7.2 would abort. Start the machine without one, or save a snapshot of its volume. |
| The disk has had an external snapshot, or has moved to other storage | The machine now writes to another node, so the recipe refuses. Put that node's name in place of `disk0`. `query-block` shows it. |
| You want to go back to an internal snapshot | QEMU refuses while the bitmap exists. Remove `lockvault-ID` first, with `block-dirty-bitmap-remove` or `qemu-img bitmap --remove`. The next backup reads everything. |
| The machine has several disks | Run a copy of the recipe for each, one after the other, with its own node name and source. They are saved as of different moments. |
| The scratch file's volume fills up | The backup stays right, but the machine's writes fail as on a full disk, and by default QEMU then pauses it. Make room, and resume it with `cont`. |
| The machine discards blocks during the backup | QEMU ignores that, so they stay allocated. Run `fstrim` at another time. |

### Addresses, devices and flags

An address reads `nbd://HOST[:PORT]/EXPORT` or `nbd+unix:///EXPORT?socket=PATH`. QEMU's own form, `nbd:HOST:PORT`, is refused with exit 2. TLS is not supported, so keep TCP to a trusted network.
A server that leaves a request unanswered for 2 minutes fails the backup.

Block devices need Linux. A restore to a name under `/dev` that is no block device, such as an inactive volume, exits 1. `/dev/shm` is an ordinary folder.

`suspect` is shown to those who may restore the backup, but not by `list --brief`. A source can be flagged 1,024 times.
If cell 0 does not answer within 5 seconds, `list` and a restore say `flags unknown` (`may_be_suspect` in JSON), and a backup reads everything.

An image may be cut into other chunks than a stream of the same bytes. `--once` then has the servers read the chunks that differ.

From Go, give `client.Image` or `client.ChangedImage` to `Backup`, and use `RestoreImage`.

### Clones

A clone has the same size and bitmaps as its original, so only the ID in a bitmap's name ties it to one backup. `--trust-bitmap` skips that check.
If a clone is then copied over the disk, up to 30 backups can hold the other disk's bytes. **So after you exchange or restore a disk, back it up once without `--dirty-bitmap`.**

A backup also reads the whole disk if the export's name or the files behind it have changed, so a disk that has moved is read whole once. Give the server a raw scratch file, as the recipe does, since a new qcow2 file can count as a change.
The backup sees those files only on the same Linux machine, as root or the server's user. Otherwise it goes by the address. The journal has [the exact rules](images.md#telling-one-export-from-another).
