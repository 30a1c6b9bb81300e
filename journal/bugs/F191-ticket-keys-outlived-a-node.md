# F191: A removed node's memory let a thief pose as a node for a week

Fixed. It needs format level 3.

**Found by** a developer (a model). The manual listed it as a limit, without a proof.

**How it showed.** By reading. Every node of a site holds the keys of its session tickets, and a resumed handshake shows no certificate.

**Cause.** Keys ended only by their age.

**Fix.** A key's ID counts the nodes that had left the cluster when it was made, and a node uses no key with another count. A client offers no session from before it learnt that a node had left. One that has not learnt that would take the removed node's own certificate too.

**The option that was dropped.** Forgetting all keys when the map changes needs no count. But nodes see a map at different times, and would hand the old keys back to each other.

**Cost.** After a node is removed or replaced, each client makes one or two full handshakes with each site.

**Tests.** The two named `TestF191_`. They use what the fix added, so they cannot run without it.
