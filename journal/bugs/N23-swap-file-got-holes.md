# N23: A swap file came back with holes

Fixed. Room that was allocated and never written is saved as zeros, and so is restored as data.

**Found by** a tester of 0.5.0 (a model).

**How it showed.** A swap file of 64 MiB that `fallocate` had made came back with 1 MiB allocated. `swapon` refuses a file with holes.

**Cause.** `SEEK_DATA` calls such room a hole, unless its pages are in memory.

**Options.** None of the rejected ones was built.

| Option | Outcome |
| --- | --- |
| Look for no holes in a file whose blocks cover its size | One line, but a guess. It misses files that are allocated in part, and fills the small holes of a file with extra blocks. |
| A flag in the tree, and `fallocate` at the restore | Fastest. But it needs a new tree format, which clients of 0.5.0 cannot read, and destinations such as macOS and older NFS lack the call. |
| Ask `FIEMAP` about each hole, and read what is allocated | Chosen. It is exact, changes no format, and works for any destination. |

**Fix.** `source/unwritten_linux.go`. Reading the restore found a second way to the same result: a resume took a stretch that it had not yet written for the backup's zeros. It now writes such chunks again.

**Tests.** `TestAllocatedZerosAreDataAndHolesAreNot` and `TestAResumeLeavesNoHoleWhereTheBackupHasZeros`.

**Cost.** One call for each hole. Allocated zeros are now read and hashed whenever their file has changed, and written at a restore, as if the file were full. They are stored once. A tmpfs has no `FIEMAP`, so its allocated zeros still become holes.
