# X4: What a site recorded while cut off is lost with it

Open. Only that site knows of such a restore; the argument has not been attacked yet.

**How it shows.** A site restores a backup while the link is cut, and is destroyed before it mends. The other's trail has no entry.

**Why no fix is known.** The first promise obliges a site that is cut off to restore, and nothing survives the loss of its only copy.

**Left to try.** A client that reaches both sites could tell the other, though a client's word is no proof.

**Test.** `TestKnownBug_X4_ASiteThatRestoredWhileCutOffIsDestroyed`, expected to fail.
