# MA5: A lost key stops a locked bucket's listings, and aborted parts stay charged under a hold

Open. No fix has been tried for either.

**Found by** a tester of the leads (a model).

**A lost key.** An object's name is sealed under its key. If both sites lose that, no listing can tell whether the object belongs in it, so all get 500. The cure is to erase it, which its lock refuses. Whole objects can still be read by name. To leave it out, the listing must first tell a key that is lost for good from one that may come back with a disk, or a client would take a live object for deleted.

**Aborted parts.** Parts are backups, so a hold on the bucket keeps them, and the quota counts them though no listing shows them. Not to charge them would let a client fill the cluster under any hold, so the fix is rather to let an aborted part go.

**Tests.** `TestKnownBug_MA5_*` in `internal/node/tests/objects`.
