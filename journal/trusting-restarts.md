# Trusting file times across a restart

0.6.0 [proved that an ext4 volume had been unmounted cleanly](restarts.md), so that a backup after a restart need not read every file.
0.7.0 put that proof behind `--trust-restarts`, since a write to the unmounted disk still left no trace ([I8](bugs/I8-unchanged-without-proof.md)).
So every machine got a udev rule, an initramfs hook, two units and a shutdown hook that remounted `/`, for a flag that was off, and that proved less than it seemed to.

| Option | Verdict |
| --- | --- |
| Keep it | About 840 lines, some of which run as root in each boot and shutdown of every laptop. |
| Move the hooks to a package of their own | It keeps the lines, and the flag would mean two things. |
| Remove the flag too | A large file server would be read whole after each restart, with no way out. |
| Let the flag trust file times, and read a thirtieth each night | Chosen. It is the bargain of `--trust-share-times`, and it also serves XFS, ZFS and accounts other than root. |

**What it costs.** With the flag, a write that lost its times in a crash, or an edit by `debugfs`, is now saved within 30 backups. The proof had them saved at once.
Without the flag nothing changes.

**How it works.** A backup with the flag records a hash of the volume's UUID, so the flag spares reading from its second backup on.
The first version recorded it always, which made every manifest larger, and failed the test of that size.
Another volume at the same path is read whole. A round of reading that a trusted restart has begun goes on if the flag is dropped.

**Stored backups.** Their records of ext4 have an identity that the new one never matches. They serve as parents as before within one boot, where their round goes on.
If the machine restarts between the last backup by 0.7.0 and the first by 0.8.0, that one reads every file. The same holds for a return to 0.7.0.
On a real volume with a proof that 0.7.0 had stored, the next backup read 1 file of 90 in the same boot, and all 90 after a new mount. Both releases' backups restored identically.

**The upgrade.** dpkg deletes the hooks, and fires the old package's trigger, which has the initramfs made again. The new `postinst` deletes the notes and stops the two units.
It does so once the program is replaced: stopping them earlier would have run `note-unmounts --activate-lvm` on a running machine.

**Tests.** Four tests of the proof went with it: those of clean unmounts, of a written superblock, of attributes and of lists of blocks.
`TestR28_TrustedRestartsReadTheChangedFilesAndAThirtieth` states the new rule. `TestR28_AnEditThatLeavesNoTraceIsSavedWithin30Nights` keeps its bound, and now drops the flag after the first night.
`TestI8_AnEditOfAnUnmountedDiskIsSavedAtOnce` gained a crash. The steps of the emulated machine were adapted, and have not been run since.

**Older scripts.** No script that reproduces a released bug names `note-unmounts`, `--trust-restarts` or a hook, so none has lost its way in.
