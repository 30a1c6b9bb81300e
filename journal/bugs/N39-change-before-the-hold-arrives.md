# N39: A site took part in a backup before it had the other's hold

Partly fixed.

## How it showed
Just after a cut was mended, a backup committed, and the site that had taken a hold alone then stopped. The other site did not list the hold.
`TestR26_AHoldReachesTheOtherSiteBeforeThatTakesPartInAChange` failed in 23 of 320 cases once a hold took a second longer. No removal could get through, since that needs the site that has the hold.

## Cause and fix
Each node dials the other site again within a second. The exchange of holds was tried once, and failed if the holding site had yet to do so. It is now repeated for 1.25 s while the twin answers.
Trying again before the call answers changed nothing. Repeating it with a twin that is down stalled the backups of a cut-off node for 6.5 s.

A backup still goes on if the exchange fails for longer, or if its node still takes the twin for away. If the twin answers and cannot call back, each call of a backup can take 1.25 s longer.

## The hold's own wait
The same stale knowledge let a site take a hold alone, with exit 9, just after both had started. A node that has yet to reach its twin now calls it for 1.25 s first.
