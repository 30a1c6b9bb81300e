# F170: A dump failed beside unreadable chunks if its parent was a folder or an image

Fixed. It needs format level 3 and the new client.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** `status` was `writable`, and the dump exited 5 each time.

**Cause.** V7's fix asked about the parent's chunks if the parent was a stream. What matters is whether the new backup is.

**Fix.** The client says so when it begins.

**Cost.** A stream whose parent is a folder or an image begins one round later too.

**Test.** `TestR19_AStreamAndAnImageSendAgainWhatTheirParentsHaveUnderRepair`.
