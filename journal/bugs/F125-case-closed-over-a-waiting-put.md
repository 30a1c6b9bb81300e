# F125: A case closed over a PUT that waited for its turn

Fixed.

**Found by** a tester (a model), by reading. The test below then showed it.

**How it showed.** On a saturated endpoint a PUT waits for up to 30 seconds. A case closed meanwhile, and the patient's object was then stored.

**Cause.** The PUT counted as begun only once it had its turn.

**Fix.** It counts from when the endpoint took its request.

**Cost.** Such a PUT gets 503, and its client repeats it.

**Test.** `TestF125_APutThatWaitedForItsTurnThroughAClosingFails`, below the HTTP layer. `TestJ5_ASmallPutThatAClosingMissedFails` covers an endpoint that no node hears.
