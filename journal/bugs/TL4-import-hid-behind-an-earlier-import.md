# TL4: An import lost an object behind one that was imported before the upgrade

Fixed in 0.9.0. Released in 0.8.0, and left by the fix of TS2.

**Found by** a tester (a model), with `import-hides-behind-an-object-imported-below-level-5`.

**How it showed.** 0.8.0 had imported one clinic's object. At level 5, another clinic's older object of that key was imported with exit 0, hidden, and erased when its archive was retired.

**Cause.** An import below level 5 records no cluster, and an object without one passed for this cluster's own.

**Fix.** An imported object hides another only if both are known to be from one cluster.

**Cost.** A cluster's older archive is refused that object, if its newer one was imported below level 5.

**Tests.** `TestTL4_*` in `internal/node/tests/archives`.
