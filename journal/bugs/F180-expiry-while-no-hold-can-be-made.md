# F180: A backup expired while no hold on its source could be made

Fixed. Two of its three parts need a new client.

**Found by** a developer (a model), by following up what [N7](N7-expiry-after-a-cut.md) had left.

**How it showed.** It takes several catalog cells. N7's own guess was wrong by now: with only cell 0's pair cut, one site takes the hold, and it reaches the other cells. Three neighbouring faults did stop the hold.

- Cell 0 was down at both sites, so the hold exited 5. Cell 1 expired the backup as soon as cell 0 was back.
- Cell 1 was down at both sites. The hold on a source of cell 0 exited 5, and cell 0 went on expiring.
- East's cell 0 was cut off from every other cell. The hold went there and exited 6, and cell 1 never heard of it.

**Cause.** A cell's pause in expiry counted only its own twin's silence. The client checked the source's spelling by listing every cell, and gave up if one was down. And it offered a lone hold to one site only.

**Fix.** A catalog cell's leader asks cell 0 for the map every 4 s, and counts the time in which neither site answers as time apart (`twin/separation.go`). The client places a hold that it cannot check, and turns to the other site if the first cannot reach all of its cells.

**Options that were dropped.** Passing on cell 0's own pause misses the first case, since a cell that is off at both sites counts nothing. Counting only while an expiry is due gives the officer no time if it falls due just after the outage.

**What it left.** [F206](F206-pause-was-shorter-than-the-outage.md), which is fixed.

**Cost.** Two calls to cell 0 every 4 s from each other catalog cell. Expiry waits for as long again as cell 0 was away, up to a day.

**Tests.** The three named `TestF180_`.
