# T32: A running backup or restore never learnt of new nodes

Fixed. A client with a job under way asks for new nodes every five seconds.

**Who found it.** A tester of the operator's tools.

**How it showed.** Every node at both sites was replaced while streams were being backed up and read. They all exited 5 once the old nodes had stopped.

**Cause.** A job asked for the map only when all of a cell was silent, and then only nodes that it knew.

**Fix.** `FollowNodes` in `remote/follow.go` runs beside each open upload and snapshot. A node sends the map only if it has nodes that the client lacks.

**Limits.** Some node that the client knows must answer for ten seconds after the change.

**Test.** `TestABackupAndARestoreOutlastEveryNodeThatTheyBeganWith`, which fails without the fix.

**Cost.** One small call every five seconds for each client, on a connection that it has. The request has a new field, so a node of an older release sends its whole map each time.
