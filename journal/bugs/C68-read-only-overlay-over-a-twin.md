# C68: A read-only overlay over a twin volume was saved with the other's bytes

Fixed. Files in an overlay without an upper layer are read each time.

**How it showed.** Found by a tester who attacked C54's fix. A lower layer was exchanged for its twin and mounted again, and each later backup had the first one's bytes.

**Cause.** Such an overlay has no name of its own, and its options were the same.

**Fix.** `groundOf` gives it no identity. To ask the layers would not do: their paths may lead elsewhere than when it was mounted.

**Test.** `TestAFileInAReadOnlyOverlayIsReadEachTime`.

**Cost.** The time to read those files.
