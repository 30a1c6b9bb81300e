# M10: `find` and `quota show` answered "nothing" where they had not looked

Fixed in 0.8.0. Released in 0.7.0 and earlier.

**Found by** a tester (a model) who tried the product as a hospital would.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `find -i '*müller*'` missed a name from a Mac, with exit 0. | The accent was stored after its letter, and names were compared byte by byte. | The nodes also compare the pattern and the name in Unicode's composed form. They try the stored form first, so all that matched still does. |
| A mistyped `--source` searched nothing, with exit 0. | No backup and no match looked alike. | `find` exits 4 if the source matches no committed backup. The Go call is unchanged. |
| `quota show 'web-*'` said 0 B. | The pattern was taken for a name. | It shows a row for each source that matches, or exits 4. |

**Cost.** A pattern's literal folders spare reading only up to the first name that is not ASCII. Nodes of 0.7.0 still compare bytes.

**Not done.** A case's paths stay literal, so the two forms of a name are two paths. `find` now shows both.

**Tests.** `TestM10_NeitherFindNorQuotaShowMissesInSilence`. An older test expected exit 0 for a source without backups, and now expects 4.
The recorded check counts that exit as an answer with no match, so it judges it as before.
