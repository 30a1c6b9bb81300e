# N1: Backups that were saved on bare mount points were lost

Fixed. A node starts only while its folders are on the mounts that it has used.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

**How it showed.** Three nodes at each site started once without their disks, on mount points that they could write. `status` said "Healthy". Of 80 locked backups that were made then, 31 to 43 restored at neither site once the disks were mounted. [D32](D32-repairs-on-the-wrong-disks.md) had named this as a limit, and the manual relied on the mount points being root's.

**Cause.** An empty folder is what a swapped disk looks like, and a node must rejoin on one without help. A bare mount point looks the same, but is temporary: all three nodes lose their new shards at one moment, which is one more than a cell can bear.

**Options.**

| Rule | Verdict |
| --- | --- |
| Note the volume's identity | Every swapped disk would need a command. |
| Require that the data folder is a mount point | Wrong for development clusters, and for a folder on a shared disk. |
| Refuse an empty folder | As the first. It also misses a mount that covers a used folder. |
| Note where the file system is mounted | Chosen. A swap keeps the mount point, and both mistakes change it. |

**Fix.** The note is in the state folder, which outlives the data disk. Each start compares it before it writes anything, and that includes the restart which follows when a running node finds its files displaced.

- The mount table is followed from the root by the mounts' IDs, so its order does not matter.
- A mount that shows what would be there without it does not count. Systemd's `ReadWritePaths` makes such a mount on a bare mount point, where it would otherwise pass for the disk.
- A bind mount, such as a container's volume, has the same point whether or not the disk under its source is mounted. The first fix missed that: six such nodes started, and 4 of 31 backups then restored at neither site.
  So the note also has the mount's root. The same root with more folders before it is the bare mount point. Any other root may be a swapped disk or subvolume.
- A folder that was on the state folder's mount, and still is, may have any mount point. It has moved together with the note.
- `node accept-mounts` deletes the note. A flag for one start was rejected, since it would be left in a unit and turn the guard off. Writing the note from the command was rejected too: the command runs as root, and outside the node's sandbox.

**What remains.** A node that starts without both its data and its state folder is a new machine to all appearances. So is a wrong disk at the right mount point; the tag refuses another node's.

**Tests.** `TestANodeStartsOnlyOnTheMountsThatItHasUsed` in `shapes` fails without the check. `TestHoldingFollowsTheKernel` has the tables.

**Cost.** A start reads the mount table five times, and writes one small file if it has changed.
