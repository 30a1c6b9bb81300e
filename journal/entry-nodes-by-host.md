# Entry nodes by host

## The questions

On 32 hosts, 18 entry nodes of 256 used 47% of the nodes' CPU while half of the hosts mostly idled, and one starved host tripled its cell's p99.
Which of more entry nodes, entry nodes placed by host, more catalog cells, and dropping a starved host shortens the night, and by how much?
One machine cannot tell, since there all nodes wait for the same cores. The smallest cluster that showed it is a quarter of the full size:
256 nodes on 32 four-core hosts, with 20 ms between the sites.
