# F43: `--once` called an image's bytes other bytes

Fixed.

**Found by** a tester of the core who kept a record (a model).

**How it showed.** A sparse file was saved with `--image`, and then as a stream of the same name with `--once`. That exited 3.

**Cause.** Only lists of chunks were compared. An image has holes where a stream has chunks of zeros, and may be cut in other places.

**Fix.** If either is an image and their sizes agree, the node compares the bytes where the cuts differ, with the code of `diff`. At first only the lists were exchanged with another cell, or with a twin that had parked the image, so equal bytes were still refused there. The question now carries the stream's manifest, and the node that has the image compares.

**Cost.** Such a commit reads those chunks, one at a time.

**Tests.** `TestR22_AnImageAndAStreamOfTheSameBytesAreTheSame` and `TestF43_AStreamIsComparedWithTheBytesOfAnImageInAnotherCell`.
