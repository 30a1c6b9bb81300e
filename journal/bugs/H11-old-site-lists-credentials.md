# H11: A site that was known to be old listed a revoked credential as enrolled

Fixed. It needs new nodes and a new client.

**Found by** a tester of old disks (a model).

**How it showed.** East ran on images of whole machines, cut off from west, which the client could reach. `credential list --site east` exited 0 with the old list.

**Cause.** That reply did not say that it was given alone, so the client did not check it. Nor did a policy's preview.

**Fix.** Both say so now. A list of credentials also counts as old if it lacks one, or an enrolment, that the current site has.

**The option that was not built.** A flag in the envelope of every reply would replace the list in `node/alone.go`. But the client answers the flag by sending the request to the other site, which must not happen to a change,
so the list would only move. The other replies without the flag are about a backup that the client has just found in a checked listing, or about one site's own disks.

That was wrong for a site that has been replaced, and the flag was built after all: see [F190](F190-replaced-site-answered-queries.md).

**Cost.** At a site that has not met its twin since it started, both commands also ask the twin's nodes, and wait for those that are silent. They exit 5 where the site is known to be old.

**Test.** `TestH11_ASiteThatIsKnownToBeOldGivesNoOldAnswer`.
