# Audit events that outlive their cell

A hold that had exited 0 could be missing from the trail. Only the home wrote the event, and copied it to the twin as best it could. A home that lost its log took the hold back from the twin,
and the request's verdict too, but no event.

| Option | Verdict |
| --- | --- |
| Answer only once the trail is copied | A finished change would exit 6. It also misses a home that loses its log before it settles, and then answers the client's repeat from the twin's verdict. |
| Write the event in both sites' trails | Every reader, old ones included, would see each change twice. |
| The twin keeps the event until the copy of the trail has it | A lock that comes with a commit is copied before the twin decides, so it needs marks in both directions, and those leak in a rebuild. |
| The twin keeps it with the request's verdict | Chosen. "Has a verdict" then means "is in the trail" at the home, and recovering the trail sets the verdicts. It costs one event's bytes for each request, and one key for a backup that is committed with a lock. |

The test cuts the home's log at every length, with every length of the copied trail. Expiries and a policy's locks have no request and no caller, and keep the second of exposure that all had.

## One entry for a search
`find` opened every backup, and each opening was a `restore` entry. A flag on the opening would have let any restore pass as a search. The servers now match the names themselves and return no content,
which is also what a compliance officer may have. The first reply carries a sealed ticket, which spares the other cells an entry of their own.

## One change, two entries
A site's disks had four locks that its twin's copy of the trail lacked. They were moved to the trail's end, the same disks were put back again, and the trail then had each lock twice, with its first date.
Each set was followed by its `trail-moved`. We left that: no entry is lost or untrue, and `audit verify --since` needs every moved entry to chain them again ([A29](bugs/A29-moved-entries-fail-since.md)).
