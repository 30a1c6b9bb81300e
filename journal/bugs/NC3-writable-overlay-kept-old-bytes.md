# NC3: A writable overlay over a new image was saved with the old one's bytes

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** An overlay was mounted again over the next release of a reproducible erofs image. A file of the same size had the same stamps, so every later backup exited 0 with the old bytes.

**Cause.** A writable overlay was known by its options, and a new mount with the same ones passed for the old. [C68](C68-read-only-overlay-over-a-twin.md) had mended only overlays without an upper layer.

**Fix.** It is known by its mount's unique ID, which the kernel never gives out again. Before Linux 6.8 there is none, and its files are read each time.

**Test.** `TestNC3_AWritableOverlayIsReadAgainOnceItIsMountedAgain`.

**Cost.** An overlay is read whole after each mount, in each new container or sandbox, and always on older kernels. Nothing more is sent.
