# The nearer site

**The problem.** A backup picked its site at random. From a machine at one site, with 20 ms between the sites, 5 of 12 backups went to the far one, and crossed the link twice.
`--site` avoided that, but gave up failover. Any cure had to keep a small backup at [one connection](client-failover.md), since 52,000 start in one window.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Name a preferred site in each credential | Somebody must set it for every machine, and laptops move. |
| Compare addresses | Nothing makes a longer common prefix a shorter way. |
| Race a connection to each site | It doubles the night's connections. |
| Race once, and cache the winner | A machine that moves keeps the wrong answer until the note expires. |
| Time the connection that is made anyway, and measure the other site only if the cache cannot answer | Chosen. |

A round trip of 1 ms or less cannot be clearly beaten, so a machine that happens to start next door measures nothing and notes nothing. One that starts far away wastes that handshake, once.

On Linux the round trip is the kernel's own. The time of the dial includes the wait for a processor, which at the peak of the night is far over 1 ms, and would have every client measure.
Other systems go by the time of the dial. They have not been tried on a real network.

Sites that are about as far as each other are still chosen at random, which keeps the load even. A restore still starts at its backup's home, the only site that lists an unconfirmed backup.

## Figures

| | Before | After |
| --- | --- | --- |
| Real processes: backups of 10 MB that crossed the link twice | 5 of 12 | 0 of 12 |
| Simulated: connections for 40 commands, next door to both sites | 40 | 40 |
| The same, 20 ms from both | 40 | 41, of which one has no handshake |
| For 20 commands of a machine that is new or has moved | 20 | 22 at most |

The real runs are one each. `stalls/nearer_test.go` has the rest, and the failover.

## The numbers

A site counts as nearer if the other's round trip is over one and a half times as long, and 1 ms more. The figures are kept for 30 days, or for an hour if the other site did not answer.
They are measured again at once if a site turns out to be clearly farther than it was. A client without a cache measures in each command that starts at a site over 1 ms away.
On macOS and Windows the figure includes the time to look the node's name up.
