# NC2: A rollback ignored an exclude that named its destination

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), with `rollback-ignores-an-exclude-by-its-destination`.

**How it showed.** `restore ID /rescue --delete --exclude /rescue/uploads`, of a disk that was saved at `/srv`, reverted and deleted the live uploads, and exited 0.

**Cause.** An absolute pattern was matched only under the source's top.

**Fix.** That of [CH1](CH1-absolute-exclude-matched-nothing.md) reads it in the destination too, and that of [TR2](TR2-rollback-missed-an-exclude.md) in any spelling.

**Cost.** A pattern that fits both places leaves out both.

**Tests.** `TestCH1_ARollbackTouchesNothingThatWasExcluded` and `TestTR2_*` in `internal/client/restore`.
