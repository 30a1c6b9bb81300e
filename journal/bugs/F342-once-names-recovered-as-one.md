# F342: `recover` called a source back with one of its `--once` files

Fixed.

**Found by** a tester of the clients (a model), who saw it once. A developer (a model) reproduced it.

**How it showed.** A source had saved three files with `--once`. `recover` restored the newest and exited 0. With dates in the names, it gave no note either.

**Cause.** Names that were each saved once looked like one job whose paths had changed. A listing did not say that a backup replaces no other.

**Fix.** A listing has the field `independent`, which the catalog already kept. A step fails with exit 2 if it takes in such a backup of another name than the chosen one, of any age. Nodes of 0.6.0 leave the field out, so their answers give the old result.

**Cost.** One more listing of each source. A plan whose `'*'` takes in a WAL source now fails for it, and restores the rest. A dump that is saved with `--once` needs its exact name in `saved`.

**Weighed.** The client alone cannot tell: `2027-01-08.log` with `--once` and `db-2027-01-08.sql` without it have manifests of the same form.

**Test.** `TestF342_NamesThatWereSavedOnceAreNotCalledBackWithOne`.
