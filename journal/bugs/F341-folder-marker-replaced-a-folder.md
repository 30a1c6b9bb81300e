# F341: An S3 folder marker replaced the folder that it stood for

Fixed.

**Found by** a tester of the clients (a model), by reading.

**How it showed.** `restore --overwrite` of the object `dir/` put an empty file in place of the folder `dir`, whose files were gone, and exited 0.

**Cause.** An object's backup holds one file, under its key without empty names. `--overwrite` replaces whatever is in a file's way.

**Fix.** A restore of a key that ends in `/` exits 1 if a folder stands at its path. Elsewhere it still gives a file, since such an object may have bytes.

**Cost.** To put that file in a folder's place, remove the folder first.

**Test.** `TestF341_AnS3FolderMarkerReplacesNoFolder`.
