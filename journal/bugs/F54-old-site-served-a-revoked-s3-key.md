# F54: An endpoint at a site on old images served a revoked key

Fixed.

**Found by** a tester of the clients and connectors (a model).

**How it showed.** East was back on images of whole machines, and the link was cut. Its endpoint reached both sites, and still served a revoked key, and said that a legal hold was off.

**Cause.** A client compares a restarted site's answer with the twin's, kind by kind. The answers about objects and about buckets and keys had no comparison.

**Fix.** They have one. An endpoint that is tied to the old site answers 503 where the two differ.

**Cost.** It also does so if the sites differ only by a change that the cut has left undecided.

**Test.** `TestF54_AnEndpointGivesNoOldAnswerWhileItReachesTheTwin`.
