# N21: One silent name server stopped every command

Fixed. A lookup has its own time, and is made once for each node.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** With the first name server in `resolv.conf` silent, as when it stood at a lost site, every command exited 5 and said that a node did not answer. Other programs worked after 5 s.

**Cause.** The wait for the resolver counted as the node's silence, and a dial was given up after one second of that.

**Fix.** The silence is not counted until the resolver has answered, or has had 35 s. That alone would cost 5 s for each of a node's four connections, and would hold up each call to a dead node. So a process dials where a name last led, and looks it up again in the background after a failure. A stale address is safe, since the handshake says who is there. If no name server answers, the error says so.

**A wrong guess.** That fix took the resolver to be slow for all names or for none. But the names of a lost site may hang alone, as when their zone's server stood there.
Every command at the survivor then took 10 s, where 0.5.0 took 1.3 s. A survivor that restarted served after 71 s, not 8, since it waited for each node of its twin in turn. Each further name server would add as much.
So once a process has reached any node, calls wait for a lookup only twice as long as its slowest dial took, and a second at least. The lookup goes on, and the node counts as silent until it ends. Commands now take 1.5 s, and the restart 12 s.

**Tests.** `TestASlowNameServerIsWaitedForOnce` and `TestANameThatHangsWhileOthersResolveCountsAsSilentUntilItIsFound` in `wire`.
