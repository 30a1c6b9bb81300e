# L40: A site that had just caught up listed backups without the hold on their source

Fixed. A cell logs its twin's holds on sources, and those of its map, before it answers.

Found by a tester of locks and holds.

**How it showed.** After `hold --source`, east started on empty machines, or on older images of them. For up to a second `list --site east` exited 0 and showed no hold. An erasure was refused all the same.

**Cause.** The comparison took the twin's map, but listings go by the catalog's copy of the holds, which the leader renewed only once a second.

**Fix.** `rebuild/holds.go` is a step of the comparison, and of what a cell does before it reads alone. It takes the twin's copy too, since a cell is given a hold before it has the map.

**Test.** `TestR16_ASiteThatHasCaughtUpListsASourcesHoldFromItsFirstAnswer` in `histories`, which fails without the fix.

**Cost.** The holds cross the link at each start of a cell.
