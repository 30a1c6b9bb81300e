# F280: A repeat of `--once` waited for its site's whole refill

Fixed. 0.6.0 has it too.

**Found by** a tester of old disks and refills (a model).

**How it showed.** At a site that was refilling, a new name was saved in 2 s, but the repeat of a saved one did not end. In one run it exited 5 after 126 s, and its upload held up cleanup meanwhile. Other bytes waited as long for their exit 3.

**Cause.** The repeat waited until the site no longer listed the earlier backup as `copying`. A site lists all that it has taken over from its twin that way, until it has all of it.

**Fix.** `AwaitSettled` has that backup's key and packs copied ahead of the rest. Both sites are then asked whether they can read it, as before. The repeat of a write to a bucket goes through the same function.

**Cost.** Such a repeat takes one more round between the sites.

**A wrong first test.** With only that backup in the cluster, the test passed without the fix. The likely reason is that the repeat's own claim copied the only pack, which ended the refill.

**Test.** `TestR22_ARepeatDoesNotWaitForItsSitesWholeRefill`.
