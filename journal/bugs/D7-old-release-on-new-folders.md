# D7: The previous release started on upgraded folders

Fixed. 0.3.0 and 0.4.0 refuse a data folder of this release before they write to it, and a command of a newer format stops the node.

**Who found it.** The review of 0.4.0.

**How it showed.** Ten seconds of 0.3.0 on an upgraded cluster destroyed the keys of every backup made since the upgrade.

**Cause.** The catalog's commands had a new version, but nothing that the old release checks at its start had. It answered each new command with an error, went on with
the catalog as it was before, and took the newer keys for closed ones.

**Fix.** The cached map is version 2, and is now the first thing that a node writes. Both old releases read it before any write, and refuse it. The log's segments are
version 2 as well, for a folder whose cached map is damaged. The catalog is version 3. A state machine that meets a newer format returns `rsm.ErrNewerFormat`,
which stops the replica, so later releases need no such luck.

**What would not do.** A new version of the segments alone, as first sketched: 0.4.0 writes the newest segment back before it reads its version, which is
[D6](D6-second-start-corrupts-log.md) again if the node is running.

**Not covered.** An old release on an *empty* data folder, with a `key_dir` of this one, sees nothing to refuse.

**Tests.** `TestEarlierReleasesRefuseAFolderFromItsFirstStart` and `TestACommandOfANewerFormatStopsTheReplica`. Both fail without the fix.

**Cost.** Cached map 2, log segment 2, catalog 3. Their layouts are the same, and the earlier versions are read as they are.

**Attacked.** Its script was run again, and the first writes of a start were read. Nothing was found.

**Attacked.** Both earlier programs were started on a node's folder after each of over twenty upgrades under load. They refused it, and changed no file. The state machines of both were also run beside this release's through their own tests, and every command wrote the same bytes, but for the counters' version.
