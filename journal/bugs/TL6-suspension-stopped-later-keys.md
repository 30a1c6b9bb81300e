# TL6: A suspension stopped the S3 keys of a later credential of that name

Fixed in 0.9.0. Made by the fix of Z17, and never released.

**Found by** a tester (a model), with `suspension-stops-a-later-credentials-s3-keys`.

**How it showed.** A person was suspended in a cut, revoked by serial, and given a new credential. That issued an S3 key with exit 0, and the key got 403. A suspension also said that a key had ended, although `resume` revives it.

**Cause.** A key was stopped by its issuer's name alone, although the suspension of a name covers only credentials that were made before it.

**Fix.** At level 5 a key records when its issuer was made, and the rule for credentials decides. The key's own date would not do, since it comes from another clock. The command says that a key is suspended.

**Cost.** One more field in a key's record.

**Tests.** `TestTL6_*` in `internal/node/tests/revocations`.
