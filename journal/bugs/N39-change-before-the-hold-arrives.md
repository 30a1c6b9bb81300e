# N39: A site took part in a backup before it had the other's hold

Fixed.

## How it showed
Just after a cut was mended, a backup committed, and the site that had taken a hold alone then stopped. The other site did not list the hold.
`TestR26_AHoldReachesTheOtherSiteBeforeThatTakesPartInAChange` failed in 23 of 320 cases once a hold took a second longer. No removal could get through, since that needs the site that has the hold.

## Cause and fix
Each node dials the other site again within a second. The exchange of holds was tried once, and failed if the holding site had yet to do so. It is now repeated for 2.5 s, and tried again
before the call answers. None of 320 cases failed. Trying again before the answer, alone, had changed nothing.

A backup still goes on if the exchange fails for longer than that.

## The hold's own wait
The same stale knowledge let a site take a hold alone, with exit 9, just after both had started. It now calls its twin for 1.25 s first.
