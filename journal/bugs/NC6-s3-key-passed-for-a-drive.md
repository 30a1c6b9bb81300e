# NC6: An S3 key with a colon passed for a path on a drive

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** `cat` of the object `C:/Users/ann/notes` exited 1, and `find` listed a false `.`. After a case had redacted `1:7/jane-doe/scan`, `list` still showed that key.

**Cause.** Any named path whose second byte is a colon is taken for an absolute one, and so for the backup's top. An object's tree holds its whole key.

**Fix.** A redaction forgets an object's key whatever it looks like. `cat`, `ls` and `restore --path` take a key as it is, and `find` puts an object's top at the root. `Manifest.Origin` is unchanged, since a stored case on `C:/Users/ann` has the form `/C:/Users/ann`, and matches only through it.

**Tests.** `TestNC6_*` in `internal/node/tests/findings`.
