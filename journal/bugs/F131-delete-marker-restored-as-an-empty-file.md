# F131: An S3 delete marker was restored as an empty file

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** `restore` and `cat` of a marker gave an empty file that nobody had stored, with exit 0, even over a live one.

**Cause.** A marker is saved as an empty stream, and readers did not look at its manifest.

**Fix.** Opening one fails with exit 1, and says to take an earlier backup of the key. Exit 4 would say that a listed backup does not exist.

**Cost.** A marker's folder in a mount gives an error.

**Test.** `TestF131_ADeleteMarkerIsNotRestoredAsAnEmptyFile`.
