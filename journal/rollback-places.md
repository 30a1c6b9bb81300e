# Where a rollback may delete

**The problem.** `restore --delete` makes any folder a copy of the backup's top. Given the wrong folder or the wrong backup, it deletes files that no backup has.
Three rounds of guards each named wrong folders by their paths: above the top, under it, behind a link. Testers (models) got past each, in [F1a](bugs/F1a-rollback-wipes-a-folder-beside-the-named-paths.md) and [F2a](bugs/F2a-three-ways-past-the-rollback-guards.md). On a rescue system none of them applied.

**The rule.** A backup proves that a file did not exist only for the folder that it was made of. Any other folder must show by its files that it is a copy, or the user must vouch for it with `--yes` or `--path .`. The check is `restore/likeness.go`.

| Option | Verdict |
| --- | --- |
| More guards by path, with the mount's root from the kernel's table | It mends bind mounts, but not shares, replaced disks or another job's backup. It is kept only to name the folder that was meant. |
| Delete only in the saved folder itself | It is the simplest, but breaks every script and plan that refreshes a copy. |
| Compare the names in the top folder | `/var` and `/` share `lib` and `tmp`, and the loss lies deeper. |
| One file with the saved size and time | Folders from one package or skeleton share such files. |
| Count files at all depths, and ask for a majority | Chosen. |
| Only `--path .` vouches | The recorded check rolls one folder between unrelated backups with `--delete --yes`, as a user's script may. That flag already accepts a deletion without full proof. |
| In doubt, overwrite and only keep the extra files | It would still replace files, and fill the wrong folder, which then passes for a copy. So nothing is changed. |

**What it cannot tell.** Two installations of one program are copies of each other by any test of files. So is a folder into which the backup has been restored with `--overwrite`. And the folder at the saved path counts as the saved one on any machine, since that is how a replacement is restored.

**Cost.** One more walk of the tree and the folder, except in the saved folder itself. Fifteen tests of the pruner rolled a backup of `/srv` back over an unrelated temporary folder, and were refused. They now say that the backup is of that folder, and assert what they did.

**What the first form broke.** A tester (a model) found these. `TestF1a_ACopyThatWouldLoseFarMoreThanItSharesNeedsTheUsersWord`, `TestF1a_AVolumeOnNoDiskIsNeverTheSavedOne` and the F2a cases cover the mends.

| Find | Mend |
| --- | --- |
| Two FUSE mounts with one name passed for the same volume, and so past every guard. | Only a volume on a disk counts, and the guards by path come first. |
| Under the top `/`, where every folder lies, nothing could vouch for a copy. | `--yes` counts under the top too, if the folder has most of the top's names. `recover --yes` vouches as well. |
| Three files from a skeleton let 500 be deleted. | One unchanged file speaks against ten at most. |
| A job of one file still hid a job with two paths. | Any series that names the destination, or a folder above it, counts. |

A folder whose files all get new names each night, as dated dumps do, is never a copy by this rule. A script that refreshes one needs `--yes`.
