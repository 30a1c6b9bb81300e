# N68: Three recipes for PostgreSQL did harm when followed as printed

Fixed before any release. All three were found by [reading the manual's warnings](../warnings.md): the older page on PostgreSQL guards against two of these faults, and the newer pages did not.

| ID | Recipe | What happened | Fix | Test |
| --- | --- | --- | --- | --- |
| N68a | pgBackRest and Barman over S3 | A first recovery proved too early. The second, to a later moment, followed the first one's timeline, and went live with 50,000 rows of 50,001. | Both keep to the `current` timeline. | `TestPgBackRestRecoversToAMomentOverS3`, `TestBarmanRecoversToAMomentOverS3` |
| N68b | Barman over S3 | Other bytes under a stored segment's name replaced it, with exit 0. A clone of the server sends just that. | The command fetches the name first, and compares. | `TestTheBarmanRecipeRefusesAClonesWAL` |
| N68c | Querying a mounted backup | Where `pg_wal` was a symbolic link, the second server wrote into the real server's WAL. The page only warned of the same for tablespaces. | The recipe removes the links. | `TestAMountedPostgreSQLLeavesTheRealServersWALAlone` |

Each of these checks failed with the old recipe.

**What is left of N68b.** Two servers that both look before either has stored can still both store. The endpoint serves `If-None-Match`, but Barman does not send it.
A bucket with versioning keeps both segments, and [Lockvault's own recipe](../../docs/postgresql.md) has no such gap. The look costs one more start of Barman for each segment.
