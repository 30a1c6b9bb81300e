# N62: `recover` called a source back after restoring one of the things that it saves

A tester gave a server two jobs, one for its files and one for a dump. `recover` restored the newest backup, which was the dump, said "1 of 1 source came back", and exited 0. A rehearsal passed too.
0.5.0 did the same for a machine with two lines in cron.

| Option | Verdict |
| --- | --- |
| Restore every series | A step has one `to`, which becomes the backup's top. A dump would land in `/`. |
| Fail whenever another series exists | A change to the list of paths starts a new series, and so does one backup by hand. Either would stop a recovery on the day. |
| **Fail if the source saves several things in turn, and let a step choose with `saved`** | Chosen. A rehearsal shows it beforehand. |

"In turn" means that, within 65 days, another series has a second backup after the first of the chosen one's. A machine's first night looks just like a change of paths, so it gets a note that names the other backup.

The tester then broke that fix twice. `restore latest /files --delete` took the newer backup of `/www`, and so emptied `/files` (N62a). A backup that is chosen by date now overwrites
only its own folder, if the source saves others in turn. And a `saved` pattern could match two series, of which one came back (N62b). It is now refused.

`recover` lacked that check, so a step with `delete` did the same after one backup on the side (N62c). It now makes it too.
The check's first form hid the advice on resuming an unfinished restore, and that test failed for an hour and a half. It now leaves any folder that holds the backup's own paths to the restore.

N67 was found beside it: during an outage, `latest` and `recover` said nothing of newer backups that were parked at the site which answered. They now name the newest.

The test is `TestN62_ASourceThatSavesSeveralThingsIsNotCalledBackWithOne`.

**Cost.** A plan needs a step with `saved` for each thing that such a source saves.
