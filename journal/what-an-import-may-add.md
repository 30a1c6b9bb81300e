# What an import may add

**Problem.** An import trusted the cluster that wrote the archive. It took that one's bucket, and asked only whether one ID was here. Testers made it erase the importer's own object ([AR1](bugs/AR1-an-import-erased-the-clusters-own-object.md)),
bring back an erased backup ([AR2](bugs/AR2-an-import-brought-back-an-erased-backup.md)), and pass over a lost one ([AR7](bugs/AR7-an-import-passed-over-a-damaged-backup.md)).

**Rule.** Each backup is judged at its commit, by the cluster that it enters. Once in, it is a backup like any other.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the cluster's own object protected? | At the import's commit, under the reservation that conditional puts use | In the discard and the sweep, which would leave it stored but hidden |
| How is a redacted copy tied to its original? | Forebears in the archive, and keyed records in the importer | One ID for the whole line, under which an original and its copy pass for each other; a table in the catalog, which a replaced site would have to copy |
| Where does a writer get the forebears? | One scan of its cell's tombstones, which it remembers | A list in each copy's record, which the copies of earlier releases lack |
| What erases a damaged backup and its imported copy? | The copy's erasure takes both, and the other's is refused | Either takes both, by which clearing damage away would destroy the only good copy |
| What orders imported backups? | The archive's order as it is | The dates, which go back with the clocks |

None of the rejected options was built, so there are no figures for them. The night's commits take none of these paths.

## Wrong guesses

- The first test of a put that races an import passed without the fix. Closing the other simulated cluster took minutes, so the put was the newer one after all. Its clocks are now an hour slow.
- The lineage's records were first written without an audit entry, which the high-water marks need. The tester's script passed all the same, since its refusal comes before that write.
- Every test of S3 objects in archives had used a credential with all roles. With real ones, [no administrator for all sources could import any](bugs/AR16-real-roles-could-not-finish-an-archive.md).
