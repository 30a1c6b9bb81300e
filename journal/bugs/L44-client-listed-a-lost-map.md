# L44: After both sites went back, a client listed policies and quotas from its cache

Fixed. A client takes the map that cell 0 confirms, even if it has seen a higher version.

Found by a tester of the fix of [D42](D42-parted-maps-and-cases.md).

**How it showed.** `policy list` showed a policy that the cluster had lost and omitted the one in force. `quota list` omitted a quota that the same client had just set.

**Cause.** The client kept whichever map had the higher version, and versions are used again after a rollback.

**Fix.** `CurrentFrom` replaces its map, unless the cell answered alone, or the client knows that cell or its site to have been replaced.

**Test.** `TestR20_AClientListsWhatCell0ConfirmsThoughItHasSeenAHigherVersion` in `histories`.

**Cost.** None.
