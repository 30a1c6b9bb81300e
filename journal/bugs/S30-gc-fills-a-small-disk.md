# S30: On a small full disk, `gc --wait` filled the rest and killed nodes

Fixed. A rewrite never takes the last room of the logs, and what it has no room to copy is wiped instead.

**Who found it.** A tester of the data path.

**How it showed.** A development cluster filled a file system of 1 GiB. After some erasures `gc --wait` met ENOSPC, and nodes died and could not start again.

**Cause.** The headroom was a twentieth of the disk however small that was, and a rewrite copied up to 16 MiB without asking whether that fitted. Nodes that shared the disk all did so at once. A copy that failed stayed.

**Fix.**

- A rewrite asks the file system before each write, and stops short of an eighth of the headroom, or 16 MiB if that is less. On a nearly full disk it writes a file of its own, which is removed if it stops.
- Segments that did not fit are tried again after the others. Of those that still do not, the dead bytes that are due are wiped, which needs no room.
- A disk under 4 GiB gets smaller segments, and one under 1.25 GiB a larger share as headroom.

**Tests.** `TestASmallFullDiskGetsItsSpaceBack` and `TestWithNoRoomForACopyDeadBytesAreWiped`. Both fail without the fix.

**Cost.** A disk of 1 GiB keeps 64 MiB free where it kept 51, and one under 512 MiB keeps an eighth.
