# D14: One backup with a long history kept its home from ever catching up

Fixed. A backup's requests and audit events are now copied in commands of bounded size.

**Who found it.** The review of 0.4.0.

**How it showed.** After 500 holds and releases with reasons of 1,000 bytes, a home on empty disks said "a command of 1097444 bytes is past the limit"
at every try, and never opened. No backup could be made at either site, and erasing the backup did not help.

**Cause.** `ToAdopt` put every done request and its event into the command with the record, and `serveCopy` added that to a reply that was up to half full.

**Fix.** Events, then request IDs, go in commands of under 256 KiB. The record goes last, so a copy that is interrupted is begun again.
A reply ends before the command that would take it past half an entry of the log.

**Test.** `TestR16_ALongHistoryIsAdoptedInCommandsThatFitTheLog` in `catalog`.

**Cost.** Up to two more small commands for each changed backup that is copied.

**Attacked.** By reading: a copy that is resumed at another node, and a backup that is removed between two replies. Nothing came of it.
