# N21: One silent name server stopped every command

Fixed. A lookup has its own time, and is made once for each node.

**How it showed.** With the first name server in `resolv.conf` silent, as when it stood at a lost site, every command exited 5 and said that a node did not answer. Other programs worked after 5 s.

**Cause.** The wait for the resolver counted as the node's silence, and a dial was given up after one second of that.

**Fix.** The silence is not counted until the resolver has answered, or has had 35 s. That alone would cost 5 s for each of a node's four connections, and would hold up each call to a dead node. So a process dials where a name last led, and looks it up again in the background after a failure. A stale address is safe, since the handshake says who is there. If no name server answers, the error says so.

**Test.** `TestASlowNameServerIsWaitedForOnce` in `wire`.
