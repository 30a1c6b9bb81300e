# F381: A repeat of `--once` can exit 5 after it has extended the keep or the lock

Open. No fix has been tried.

**Found by** a developer who read the manual against the code (a model).

**How it shows.** A repeat asks for a longer keep and a lock, and the link fails between those two changes. The command exits 5, which says that nothing changed, and the keep is longer. Nothing is lost. This was seen only in simulated time.

**Cause.** `twin.Prolong` logs each change by itself, and reports every failure as unavailable. An unknown outcome there would not be enough: the client ends its upload, learns that this made no backup, and takes the doubt for settled.

**Cost of a fix.** Such a repeat would exit 6, and that needs a new client.

**Test.** `TestKnownBug_F381_ARepeatThatExits5HasExtendedTheKeep`.
