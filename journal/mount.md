# Using a backup without restoring it

0.5.0 could read a file only from its start, so the last MiB of a 2 GiB image took 4.9 s. The aims were 50 ms for that,
and `tar` of a mounted tree and of one large file twice as fast as through `restic mount`. No read may succeed past the lease.

**The first aim is met. So is the tree's, on an idle machine. The large file misses by far: it is slower than through restic.**

## The design

- **One open backup** (`internal/client/browse`) lies under `mount`, `nbd` and the Go package. Extents carry their lengths, so seeking needed
  no change of format. A `Snapshot` stops for good after an outage, so the open backup makes a new one when it needs one.
- **Read-ahead follows the tree's order,** from one file into the next, since that is the order of `tar`. A miss fetches only what was
  asked for. A stream grows only while half of its bytes are read, so a database's scattered pages fetch nothing in vain.
  The cache is keyed by position. Keyed by content, a repeated chunk would not tell how far the reader has come.
- **Direct I/O** sends every read to the mount. Names and attributes stay in the kernel for at most a second of the lease. A lease that is
  given back lets an erasure finish early, so it is given back only after that second.
- **A backup's top folder has made-up attributes.** True ones would make `ls -l` of a source open and audit every backup. Switching to the
  true ones after the first look would make `tar` report a folder that changed as it was read.
- **An erased backup gives `ESTALE`.** The C library takes `ENOENT` for the end of a folder, so a partial copy would seem whole.

## Figures

Three cores of the busy machine (load 53 to 75 on 32) ran all 16 nodes, the mount and `tar -cf - . | wc -c`. restic 0.18.1 read a local
repository, with no server. Both stores were in memory. The tree has 31,363 entries and 369 MiB, and the file is 2 GiB of random bytes.
The runs alternated, on a new mount each, with the caches of trees warm.

| | Lockvault | restic | Ratio of medians |
| --- | --- | --- | --- |
| The last MiB, as the first use of a mount | 33, 37, 46 ms | | |
| The same, with the backup open | 23, 18, 27 ms | | |
| `tar` of the tree | 11.6, 9.3, 10.2 s | 18.8, 20.2, 19.5 s | 1.9 |
| `tar` of the file | 23.9, 21.1, 21.2 s | 12.5, 18.1, 12.7 s | 0.6 |
| `tar -b 2048` of the file | 5.4, 5.6, 5.6 s | 10.3 s (one run) | 1.8 |
| `lockvault cat` of the file | 5.5 s (one run) | | |

On an idle machine of 32 cores, a tree of 16,703 entries and 233 MiB took 3.9 s against restic's 15.8, in one run each. A file of 512 MiB took 4.2 and 3.5 s, against 3.5 and 2.4.
One reader that polls took 3.7 and 3.8 s.

## The bottleneck

With reads of 1 MiB the mount is as fast as `cat`, which the nodes on the same cores bound. But `tar` reads 10 KiB at a time, so the file
takes 210,000 trips through the kernel. Each wakes an idle processor twice, which is slow in a virtual machine. restic lets the kernel
read ahead, and so makes far fewer. These trials read 30 MB from the mount's own memory, in reads of 10 KiB (commit fde439b4):

| Trial | MB/s | A trip |
| --- | --- | --- |
| As shipped | 144 to 161 | 65 µs |
| One reader of requests | 136 to 152 | 70 µs |
| Polling for the next request after each reply | 221 to 234 | 45 µs |
| Both | 248 to 287 | 38 µs |
| As shipped, with the reader pinned to the mount's one core | 367 to 616 | 20 µs |

Twice restic's speed needs 30 µs a trip, with the fetching included. The guess that polling would get there was wrong. It gained nothing
while the data had to be fetched (126 MB/s either way), since it takes a core from the fetching, and so it was removed.
Staying on the caller's core is what works. FUSE over io_uring has a queue for each core, but go-fuse does not speak it.

The same commit tries **the kernel's cache, bounded by the attributes' timeout.** Linux asks for attributes before a cached read once they
have expired, so such reads should stop with the lease even in a pause; that was not tested. One run took 8.1 s for the tree (2.4 times
restic's speed) and 7.3 s for the file (1.7 times). It was not chosen. The timeout starts only when the reply arrives and stands still
in a suspend, so a freeze would allow a second of new reads. And all that was read ahead would be open to `sendfile`, which checks no timeout.

Following the caller was then tried (commit 18816269): the thread that answers pins itself to the processor on which the caller last ran. These are seconds for `tar` of 1 GiB.
The 32 cores waited long for their host, and that run was stopped before it came to restic, so neither column is precise.

| Trial | Three busy cores | 32 cores |
| --- | --- | --- |
| As shipped | 13.9 | 13.5, 8.8 |
| One reader that polls | | 9.6, 8.6 |
| One reader that follows | 5.9 | 11.4, 11.9 |
| The same, in the idle scheduling class | 8.9 | 10.0, 10.2 |
| All readers follow | | 13.8, 13.3 |
| restic | 6.2, 6.0 | |
| A local file | 1.2 | 0.9 |

At best it equals restic, and only with no core to spare. We suppose that Linux otherwise wakes the caller on another, idle one. It was removed.
Twice restic's speed seems out of reach while each read of 10 KiB must wake this process and then its caller.

## A request loop of our own

go-fuse keeps several readers asleep on the device, so each request wakes one, even while another polls. Its single reader would let one slow read hold up all the others.
Commit e6d4d8d0 reads the device itself. While one thread makes all the requests, one reader answers them, and a watchdog starts another if that is held up for a millisecond.

Three cores of the busy machine, with nothing else on them, ran the 16 nodes, the mount and `tar -cf - . | wc -c`. Each time is of a new mount, and the tree is Go's `src/cmd`.
The last column is of four or eight runs on 60 MiB that the mount had in memory.

| Trial | A file of 256 MiB, s | The tree, s | A trip, µs |
| --- | --- | --- | --- |
| As shipped | 2.84, 3.01, 2.82, 2.84 | 1.66, 1.60 | 59 to 89 |
| One reader for a lone caller | 2.21, 2.56 | 0.92 | 34 to 58 |
| It also polls | 1.60, 1.88, 1.70, 1.70 | 1.07, 0.76 | 38 to 61 |
| It polls, and a thread of the idle class keeps the caller's processor awake | 2.42, 2.28 | 1.05 | 46 to 60 |
| It follows the caller's processor, and does not poll | 1.37, 1.85 | 1.09 | |
| It follows and polls, in the idle class | 1.82, 1.52 | 0.74 | 31 to 37 |
| restic 0.18.1 | 1.58, 1.52 | 3.60 | |
| A local file | 0.20 | | |

The host is noisy: in another series from memory, the shipped loop took 71 µs a trip, and the trials 63 to 131.

Twice restic's speed is 30 µs for each 10 KiB, with the fetching. No trial reached that even from memory. `tar` itself uses 13 to 21 µs of CPU a trip, and sleeps once in each whatever the mount does.
Finding the bytes, copying them and checking the lease are 8% of the polling mount's CPU, so there is little to gain there.
The idle class would also let any busy program starve a thread that holds the mount's locks.

The polling reader (commit c6fc13b9) is 1.7 times as fast as the shipped one, and is the one to take up again. **It is not in 0.6.0.** It came after the release's last check,
and one test of `e2e/browse` failed once beside it. That test's name was lost, and the failure has not been seen again, so its cause is unknown and may lie elsewhere.

## Direct I/O does not cover every read

We assumed that it did. But a second `sendfile` on an open file was answered in 0.1 ms while the mount was paused: like `mmap` and `splice`,
it goes through the kernel's cache. The mount now drops such pages after half a second. A further test showed that a pause or a kill within
that time left even the kernel's read-ahead readable, so that is off. What can remain was already given to a program.

No fix exists for a mount that serves mappings and overlays:

1. The kernel answers `sendfile`, `splice` and a page fault from one cache, and asks the mount nothing about a page that is there.
2. Only a message from the mount takes a page out, and a paused or killed process sends none. Any delay, however short, can hold a pause.
3. So the only defence is to refuse every request that fills that cache. Such a request does not say which of the three calls made it.
   Refusing them all would stop programs from running off a mount, and an overlay from copying a file, which PostgreSQL on a mounted backup needs.

Those pages are therefore copies outside the store, as mapped pages are. They are reached only through a file that was open before the pause.

## Left

- A process that is frozen between its check and its reply still sends that reply, as [a restore does](bugs/X2-frozen-restore.md).
- The mount has been run only as root. Mounting through `fusermount3` as another user is untested.
- CI runs the manual's recipe for PostgreSQL. That for booting is in `e2e/guest`, which passes but is too slow for CI.

## The exact rules

[The manual](../docs/mount.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Mounting backups

Each source is a folder, with a folder for each backup's ID and the symbolic link `latest`. New backups appear by
themselves. `--source NAME` shows only that source. To stop, interrupt the command or run `fusermount3 -u /mnt/backups`.

**`latest` stays with the backup that was the newest when the link was first read,** so a copy never mixes two backups. To reach a newer one, use its ID or mount again.

- With `--follow-latest`, it leads to the newest backup each time. Then `cd` into it before you copy several files.
- If the source has [several jobs](../docs/restore.md#a-source-with-several-jobs), a note says which one it took. `--job` chooses.
- If its backup is erased or expires, it leads nowhere. After a redaction, it leads to the copy once the source's folder is listed again.
- A [parked backup](../docs/site-away.md) is not listed and is never `latest`, but its ID works as a folder's name. A note says if one is newer.

### Querying a saved PostgreSQL database

The settings keep this server from archiving WAL, taking up the real server's subscriptions, or copying every file into the overlay as it starts. The overlay still needs room for each table that a query uses.
The user `postgres` must have the number that it had on the source.

### Erasure

These are **copies outside**, which an erasure does not reach:

| Copy | Lasts until |
| --- | --- |
| Pages that a program has been given through `mmap`, `sendfile` or `splice` | The mount drops them from the kernel's cache, after half a second. |
| What an overlay has copied or cached | You unmount it and remove its upper folder. |
| An NBD client's cache, a guest's memory, and replies already in the socket | The client exits. |

If the mount is paused or killed before it drops those pages, a file that is still open can get them again.
As with `cat`, a process that is frozen just as it is about to reply [still sends that reply](../docs/promises.md#known-limits) when it wakes.

### The audit trail

The trail records a `restore` when a backup is first looked into, and again when it is used after 30 to 60 seconds
of rest or after an outage. Listing sources and backups records nothing. The trail does not say which files were read.

### Errors

A program sees only an error number, so the command prints the cause, at most once a second.

| Cause | Through a mount | Over NBD |
| --- | --- | --- |
| The backup was erased or has expired | `ESTALE` from what is open, and `ENOENT` by path | `EIO` |
| The credential may not read it, or was revoked | `EACCES` | `EIO` |
| No site answers for about 15 seconds | `EIO` | `EIO` |
| The data is damaged at every site within reach | `EIO`, for that part of the file | `EIO` |
| A write | `EROFS` | `EPERM` |

Reads work again once a site answers. An NBD reply that is already being sent waits for one, and holds up the others.

### What a mount shows

- Files have their saved modes, times, extended attributes and holes. Owners are the saved numbers, where `restore` goes by names.
  The user who mounted may read every file, whatever its mode. Devices cannot be opened, and setuid bits have no effect.
- The names of a hard-linked file share an inode number. Their link count is always 2.
- A backup's top folder has mode 700 and the backup's date, so that `ls -l` need not open every backup.
- A symbolic link with an absolute target leads out of the mount, to this machine's own files.
- A `/` in a source's name is shown as `%2F`, and a `%` as `%25`.

### Flags and limits

Both commands take `--site`, `--critical` and `--limit-rate`, which applies to each backup. With `--json` they print
`{"dir": ...}` or `{"socket": ...}` once they are ready. They exit 0 when they are stopped. If a mount is killed,
clear its folder with `fusermount3 -uz`. The next `nbd` replaces a socket that was left behind.

Either command keeps up to 96 MiB of content in memory, and none on disk. A mount also needs memory for each
name that the kernel remembers. `nbd` takes 64 connections, and requests of up to 32 MiB. Its export has the file's name, and the empty name.

Large reads are faster, so give `tar` the flag `-b 2048`.
Mapped files, `sendfile` and an overlay's copying go a page at a time, which is much slower.
See the [figures](figures-before-0.8.0.md#mounts). Go programs can skip the kernel with [`OpenFS`](../docs/client.md).
