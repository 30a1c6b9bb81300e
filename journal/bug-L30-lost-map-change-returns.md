# L30: A change to the map that was lost with its disks acted when they returned

Partly fixed. A first site that lacks a change which it had announced uses that version of the map up, but it serves before it has done so.

**How it showed.** East logged the release of a hold on a source as the link failed, and the client exited 6. East then ran on empty disks, and both sites listed the hold as standing.
When east's own disks returned, the hold was lifted at both.

**Cause.** The returning map had the higher version, and nothing else is asked of a map.

**Fix.** The second site has a [deposit](bug-L13-interrupted-changes.md) of each such change. A new leader of the first site's cell 0 asks for the highest version among them, and if it has no such map, makes one that changes nothing.
The returning map is then a [rival](bug-P18-stray-map-passed-for-current.md), and gives way.

**Tests.** `TestR18_AReleaseThatWasLostWithItsDisksDoesNotReturnWithThem` in `olddisks` fails without the fix. The test beside it has a hold take that version.
`TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged` needs two changes with one number, so it now loses the new call. It asserts what it did.

**Cost.** One call for each election of that cell, and one field in its reply.

**Attacked.** Once the version is used up, the hold stood in ten runs: with one cell or two, and with east returning alone, before west, with it, cut off from it, or four nodes first.
The trail then has the release all the same ([L34](bug-L34-trail-records-a-lost-change.md)), and cases have no such rule ([L33](bug-L33-lost-case-change-returns.md)).

**What is open.** `status` is healthy before the new leader has asked. When east's own disks returned at that moment, the hold was lifted in 2 runs of 10.
`TestKnownBug_L30_ALostReleaseActsIfItsDisksReturnBeforeItsVersionIsUsedUp` loses that one call, and so shows it each time.

**Left to try.** Make `outrankLost` a step of the comparison with the twin, so that cell 0 serves only after it.
