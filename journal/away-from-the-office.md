# Backing up from outside the office

**The problem.** A trial by a model in a hospital's role gave the client only a proxy. It ignored `HTTPS_PROXY`, and exited 5.
By the code, a client behind a firewall would also wait for closed nodes again in every lane of every command, and a backup would not outlast 15 s without a network.

## The proxy

`golang.org/x/net/http/httpproxy` reads the environment. No library of the Go project hands out a CONNECT tunnel: `x/net/proxy` speaks only SOCKS, and `http.Transport` keeps its connections.
So `net/http` writes the request and parses the reply, and 25 lines join them. Only `client.New` makes that network, so no node can use it.

| Choice | Why |
| --- | --- |
| No direct dial when the proxy fails | The variable may be a rule of the site. The cost is an upgrade step for machines that have it set for other purposes. |
| Loopback is never proxied | It is Go's rule, and keeps development clusters working. So the test needs real addresses, in namespaces. |
| A proxy's refusal is not `ECONNREFUSED` | The client takes that as proof that a node has stopped. |
| A malformed value is an error | The library takes it for none, which would bypass the proxy in silence. |
| 3 s of patience | A dial through a proxy takes two round trips and a lookup before TLS begins. At 1 s a slow hotel's network would never connect. This is reasoned, not measured. |

## A few addresses

| Option | Verdict |
| --- | --- |
| A list of open addresses in the config | It is one more thing to roll out, it goes stale when a node is replaced, and it is wrong whenever the laptop is in the office. |
| Any node relays to any other | Then one address would do for all catalog cells. It needs a new service on the nodes, which would open the closed ones to whoever has a laptop's key. Not built. |
| The client goes by its own dials | Chosen. See `remote/reach.go`. While all dials succeed, it costs a timer for each and one counter's load for each call. |

These are simulated times, on three cells with one open node at each site, where the other 46 drop packets.

| Version | A small stream | 36 MiB | Dials to closed nodes in a backup of 4 minutes |
| --- | --- | --- | --- |
| A site is narrow after three misses | 1.2 to 1.6 s | 1.6 s | 752 |
| Also at once, if the cache's nodes answer, and closed nodes are not probed | 0.4 s | 0.4 s | 21 |
| The same, with an empty cache | 0.8 to 1.6 s | 1.4 s | |

The first version already had the cache's note, which seemed to do nothing. A stream's calls start at three different nodes in a row, and each waited 0.4 s before the third miss made the site narrow.
The probes mattered for another reason: a proxy may hold a thread for minutes for each connection that it cannot make.

The last 0.4 s stay because the note is read only once a dial has failed or is late. To read it first would add a read to every ordinary backup.
A job that spreads over several nodes does read it, since [its first dial may succeed by chance](flaky-simulated-tests.md#causes).

**A wrong guess.** The test through tinyproxy first failed at enrolment. A token listed only three nodes of each site, and none of them was open. It now lists all of cell 0, within a terminal's line.

## A change of network

A longer patience for every call would also delay the news that a cluster is down. So a call waits on only while no node of either site takes or refuses a connection, and only for work that has something to lose.
A cluster whose two sites are both silent looks the same, and now costs such work five minutes before it exits 5.

**Not done.** A backup does not outlast the upload timeout, so a laptop that sleeps for an hour starts again. No test uses a proxy that is itself reached over TLS.
