# Choosing a node and a site

A client must cost one TLS handshake for a small job, since 52,000 of them start in one window. It must also
get past a paused site quickly, and a paused node accepts a TCP connection and then says nothing.

| Option | Why not, or why |
| --- | --- |
| Try the nodes in turn | Each silent node costs the transport's second of patience: 8 s for one site. |
| Dial both sites at once | Doubles the handshakes, which are among the largest costs of the night. |
| Send the call itself to a second node after a delay | `Begin` would open two uploads, and a slow commit would be doubled just when the cluster is busy. |
| Race only the connection, after a delay | Chosen. It costs nothing while the first node answers. |

These were compared by reasoning. The delay is 0.4 s, longer than the usual 250 ms, because a node at the peak
of the night can be slow to shake hands, and hedging then would feed the overload. The second wave has one node of each
site, and each later wave doubles. In simulated time, a restore whose home site is paused ends after 0.4 s.

A failed node or site goes to the back of the line for 30 s and is never dropped, so stale knowledge costs time only.
Patience counts from the first failure and not from the start of the call, so a slow call still gets its retries.
At first the same held for dialling, and a paused site took 9.5 s of simulated time to report: the transport's wait for a
handshake, and then all the patience. Time spent dialling silent nodes now counts.

A restore prefers its backup's home. Only the home lists an unconfirmed backup (R6), so asking the twin
first could report as missing a backup that is there. It also spreads a storm as the backups were spread.

On an overloaded machine, one restore of many failed at its opening call while nodes were being killed, with an error that named a
dead node. The likely cause is an election that outlasted the 4 s. Opening now waits 15 s if any node can be reached, and still 4 s if none can.
