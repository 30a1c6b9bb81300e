# F343: `recover` called a pattern's objects back with one

Fixed.

**Found by** a tester of the clients (a model), who saw it once. A developer (a model) reproduced it.

**How it showed.** A step for a bucket with `saved: '*.dcm'` restored the newest object and exited 0.

**Cause.** [F246](F246-bucket-recovered-as-one-object.md) checked only steps without `saved`, so that a pattern could pick the newest of some dated dumps.

**Fix.** The rule of [F342](F342-once-names-recovered-as-one.md) holds for objects too: a pattern that matches two keys fails with exit 2. The message names the newest.

**Cost.** A dated dump in a bucket needs its exact key in `saved`.

**Weighed.** Letting keys of one series pass would still lose all but one of `IMG_20270109T100215.dcm` and its neighbours.

**Test.** `TestF246_ABucketIsNotCalledBackWithOneObject`. Its last line had asked for exit 0 from a pattern that matched two keys, which is this bug. It now asks for exit 2, and for exit 0 from a pattern that matches one.
