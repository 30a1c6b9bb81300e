# F43: `--once` calls an image's bytes other bytes

Open. Nothing has been tried yet.

**Found by** a tester of the core who kept a record (a model).

**How it shows.** A sparse file is saved with `--image`, and then as a stream of the same name with `--once`. That exits 3. Nothing is lost.

**Cause.** `names.Fingerprint` compares lists of chunks. An image has holes where a stream has chunks of zeros.

**A way to fix it.** Compare the bytes where two lists of one length differ, as `diff` does in the client.

**Test.** `TestKnownBug_F43`.
