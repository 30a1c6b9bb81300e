# I7: A recovery overwrote a source that was back in use

Fixed.

**Found by** a tester of the client (a model).

**How it showed.** A second run replaced an open file whose mode had been changed, and its later writes were lost. Another plan that named the folder through a link rolled it back.

**Cause.** The second run looked only for other bytes, although to adjust a file is to replace it. A place was known by its spelling.

**Fix.** A source that came back in part only gets what it lacks. If a file's metadata differs, the source fails and nothing changes. A folder keeps its mode and owner, and is named.

Each journal lists how its places are spelt. A recovery takes over a spelling that leads to its own folder now, by the folder's identity.
To hash the resolved path was simpler, but would forget a folder that has been moved and linked, and would not see through bind mounts.

**A mistake in the first fix.** It took every staged file for one that differs, but a file with several names is staged even if it is right. A tester of the fix (a model) found that a source with a hard link could never be finished.
The survey now records which files are right. Those stay, and a name that is lacking is linked to the file in place.

**Another mistake.** A spelling was taken over even if its link had been turned since. The same tester got exit 0 for a stale folder that was never restored.
If the first folder is still there, such a source now fails. To restore it would be wrong too, since the new folder may be a copy in use. A plan that names the link itself still passes over the source, as in 0.6.0.

**Cost.** A file that came back without its owner does not get it from the next run. Use `chown`, or `--restart --only`.

**Tests.** The parts of `TestARecoveryTouchesOnlyWhatIsNotBack` that start with I7.
