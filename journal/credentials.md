# Certificates that no clock can break

## The problem

Two things pull on TLS. Each of 52,000 machines opens its own connection inside a budget of 3 ms of CPU a backup.
And wrong clocks must never stop a restore, while X.509 judges every certificate by the local clock: one node that is ten years
fast would refuse every client, and one that is slow would issue certificates that have already expired.

## The handshake

`BenchmarkHandshake` runs both ends on one core, with Ed25519 certificates. Three runs each, on a shared 32-core AMD EPYC:

| Key exchange | CPU for both ends | Allocated |
| --- | --- | --- |
| X25519 | 453 to 470 µs | 86 KB |
| P-256 | 421 to 469 µs | 86 KB |
| X25519MLKEM768, Go's default | 633 to 679 µs | 131 KB |

P-256 was expected to win, since Go has assembly and a table for it; the runs overlap, so X25519 stayed at first. The hybrid costs 0.2 ms more, 7% of
the budget, and is off. That gives up protection of recorded traffic against a future quantum computer, and chunk keys do
cross the wire. [The transport](transport.md) measures further, and ends with P-256 and session tickets.

Both authorities are trust anchors, so each end checks one certificate signature and not a chain of two.

## Whose clock judges expiry

| Option | Why not |
| --- | --- |
| Each node's, in TLS | The failure above. |
| The cell's median | Right for a few wrong clocks. One bad time server moves them all, and locks everyone out on the day of the restore. |
| Nobody's | A forgotten laptop's credential works for ever, and the list of revocations only grows. |
| **A date in the map** | Chosen. |

Handshakes are checked as of a fixed date, through `tls.Config.Time`, which keeps the standard verifier. The date in the map moves once
a day, towards the leader's clock, by at most two days. Certificates are issued, renewed and refused by that date alone, so they
agree with it even if it drifts. Clocks ten years fast halve a certificate's life, and clients renew twice as often.
The cost is that expiry can come late, and that a leader must last a day for the date to move. Revocation, not expiry, is the answer to theft.

## Who holds which key

Nodes must sign at enrolment and renewal. With the root key on every node, a stolen node could name new nodes, and a replaced site could
name itself the newest incarnation (R8). So the root stays offline and signs only nodes, and a second authority signs only clients.
Its key is derived from the master secret, which every node has anyway: there is one thing fewer to keep, and loading a config
proves that its master secret is the right one.

## Renewing a node's certificate

In 0.1.0 nodes' certificates had no end, since the key that signs them is in a safe. Renewal must work with a config that the node cannot
write, with a disk that may be empty, and after any time away. These were weighed; only the last was built.

| Option | Why not |
| --- | --- |
| A node authority on every node | Any node could name the newest incarnation of a site, as above. |
| An intermediate authority for each node, with name constraints | Existing configs have none and would never renew. A 0.1.0 client would refuse new nodes. |
| Other nodes countersign | A cluster that starts cold has nobody to ask, so the config's certificate must open that door anyway. The map already shuts out removed nodes. |
| Ends kept in the map | Each renewal is a new map for 52,000 clients, and no key changes. |
| **The config's key signs a working certificate** | Chosen. It is the idea of delegated credentials (RFC 9345), which `crypto/tls` lacks. |

The gain is modest. The key that signs handshakes changes and has an end. The config stays a credential for as long as its node is
in the map, and no scheme could change that usefully while it holds the master secret.

The hard case is a node that returns with an old date, and so signs a certificate that has already ended. Letting it make one call to fetch the map
would need expiry on each call, and a way to drain live connections at every renewal. Its own clock would do, but is not trusted. In TLS 1.3 the server's
certificate comes before the caller's, and its end reveals the date: the caller renews between the two. It uses that date only to sign, never to
judge, so a peer with a wrong one locks nobody out. A resumed handshake checks no signature, as before; a full one checks one more.
`BenchmarkWorkingCertificate`, both ends, seven runs each on a busy shared machine: a full handshake took 589 to 681 µs without it and 647 to 917 µs
with it. A resumed one, which is what a returning client makes, took 318 to 378 µs and 248 to 411 µs: no difference shows through the noise.

The first test of a refused certificate hung. The server now names no authorities, so the client sends its wrong certificate, and over `net.Pipe`
the alert and the client's last message each waited for the other.

## Tokens

A short token would need a listener that accepts callers with no certificate. Here the token is itself a certificate and key, with a role
that can only enrol, so nothing is ever served without mutual TLS. It is 2.7 KB, and 52,000 of them make a file of 143 MB.
The first site's log picks the one key that a token yields. The machine saves that key before it asks, so a lost reply costs nothing.

## Revoking what the cluster never issued

`revoke NAME` looked names up in the registry, so it missed credentials made from the secrets file, and exited 0 if another had the same name.

| Option | Why not |
| --- | --- |
| Record every credential at its first call | A look-up for each of 52,000 machines, and one that is never used before the revocation still escapes. |
| Ban the name for all but what the cluster issues later | Needs no clock, but `init --secrets` would make a dead `admin` on the day of a disaster. |
| **Revoke the name up to a time; certificates say when they were first made** | Chosen. Certificates without that time count as old. |

The time is the latest of the node's clock, the caller's and every recorded credential's, and the cluster dates a new credential after it. So a clock
matters only for a credential that the cluster has never met, made on a third machine that runs ahead. One entry now covers all of a name's serials.

## A credential while a site is down

Revocations and the date are in the map, which needs both sites. A second, one-site map would have to be merged at the heal. A signed end cannot work,
since the date stands still and clocks are not trusted. So the issuing site's record is the only authority: its leader counts the time down in the log,
and every node reads it under a three-second lease. Revoking waits that out. The other site asks the same record across the link, so there is nothing to merge.
The price is that such a credential needs that site's cell 0, and dies with that site. A call's screen may not wait, so the first call at each node is answered "busy", and repeated.

## A fast clock beside the secrets file

A name's revocation ended what was made before it, and a credential from the secrets file took that time from its maker's clock. Sending the administrator's clock with the revocation helped only if it was the same machine.
Such a credential now has no time at all: it takes the least value that its name's revocations so far allow, or zero if the cluster does not answer, and each revocation raises that value.
The price is that a revoked name cannot be given out again from the secrets file while the cluster is down, and that the listing shows no date for such credentials.

## The exact rules

[The manual](../docs/credentials.md) has what an operator acts on. These are the fine cases, as of 0.8.0.

### Tokens and lists of names

With a site down, inviting and enrolling try for 10 seconds, and exit 5. `enrol` also reads the token from `LOCKVAULT_TOKEN`.

A token lasts 7 days, or `--valid-for`, up to a year. It ends sooner once both sites have been restarted, together or in turn,
because neither can then be sure that it is unused. Only each site's first cell, cell 0, matters for this. Nodes that restart one at a time do not count: see [lives](../docs/cells.md#lives).

A token holds the cluster's addresses and
authorities, and no secret of the cluster. A file that `invite` prints to becomes readable by its owner alone. If `enrol` fails or is interrupted, run it again: with the same
token and path it carries on, or does nothing. After exit 5 the token is still unused. After exit 6 it may have been used, so repeat the command with the same `--config`. `enrol` overwrites another credential only if you give `--replace`.

For a fleet, give a file with one name on each line, and hand each token to its machine. A spreadsheet's one
column, with no heading, will do. Lines that start with `#` are skipped, and a second column or a repeated name is refused.
If the first line has a space in it, it is refused as a heading. A line that looks like several names is refused too. If either really is one name, put it in double quotes.

A credential for a pattern of sources names the source in each backup, and lists only those that match.
`--max-lock 30d` limits the lock that a machine may ask for, and `--max-lock 0s` allows none. A backup that asks for more exits 8. Officers and policies can still lock its backups for longer.

### Recovery credentials

- It lists and restores one source: its own name, or `--source NAME`. Anything else exits 8.
- It lasts 24 hours from its issue, or `--valid-for`, up to 7 days. That is the issuing site's run time, so no clock
  bears on it. Its token lasts as long. It is not renewed.
- Until the sites reach each other, only the issuing site accepts it. That site's cell 0 must have a leader.
- It ends when the issuing site's cell 0 restarts or is replaced, since that may have forgotten a revocation. After a second power cut,
  issue a new one and run `recover` again, which carries on where it stopped. Nodes that restart one at a time do not end it.
- Its issue, enrolment, restores and revocation are in the audit trail.
- `revoke --recovery` needs only the issuing site, and leaves the name's other credentials alone. With the other site out of reach, it exits 6 if that site is known to have a live one of the name, or if it has found only some that had ended. What a site issued while it was cut off is unknown to the other, so repeat it once both are up, or give a serial.

Once both sites are up, invite the machine as usual. `enrol` replaces a recovery credential without `--replace`.

### Revocations

A credential is `expired` once its newest certificate, or its unused token, is. One that a release up to 0.4.0 issued shows that only after it has been renewed, or used by a person.

Revoking a name also ends what was made under it with `--secrets`, and the first administrator, whose name is `admin`. The name
can then be given out again. A credential cannot revoke itself, so make another administrator first.

The [S3 keys](../docs/s3.md#keys) that a credential has issued end when it is revoked at both sites, and not while one site alone has suspended it. `--keep-s3-keys` spares them, as when you only replace a trusted person's credential.

A credential made with `--secrets` is listed only once the cluster has met it. That is when it is made, if the cluster answers then. Otherwise it is
at its first use, or at its first renewal if it has only the `source` role.

Revoking a name that is not listed exits 4, since the name may be misspelt. Its message says that it still ends every unlisted credential of that name,
whenever that was made. To give a revoked name out again with `--secrets`, the cluster must answer. While it does not, choose another name.

A revocation is checked on each call, so it stops open connections too. The command exits 0 once it is in force on every
node. One that was paused or cut off serves no client until most of its cell has shown it the revocations, and one outside the catalog cells asks a catalog cell at each call. If a catalog cell is out of reach, or most of its state folders are full, it exits 6 and names the cell: repeat it to finish.
Until then the credential may still work there, but cannot erase or redact. The source's backups stay. Up to 20,000
revocations are held at once. The revocation of a serial is dropped when that credential would have expired anyway. The revocation of a name stays at least as long, and then until its room is needed.

### Renewal

A client's certificate lasts 540 days. Once a third of that has passed, or up to 16 days later, the next command that exits 0 or 7
replaces the key and certificate in the config. Its folder must be writable; its owner and mode stay. A file that got another credential while the command ran is left alone. An agent does it as it calls in. Programs call `Client.RenewIfDue`. The audit trail records it as `credential-renew`. A credential
that is unused for a year may have to enrol again.

The same commands, and `RenewIfDue`, write the cluster's nodes into the config once it lists one that has been replaced or removed.

No machine's clock judges expiry. The cluster keeps its own date, which follows the clock but
moves at most two days in a day, and stands still while either site is down or the first site's nodes keep restarting. A clock that is ten years
wrong, on any or all machines, stops no backup or restore. A token ends by a node's clock or by the sites' run time, whichever is first, so no clock makes it last longer.

A node's config holds a key, and a certificate for it from the cluster's root. With that key the node signs a working certificate, for a second key
that is only ever in its memory. This too lasts 540 days by the cluster's date, and is replaced after a third of
that and at each start. Renewal needs no restart, no write, no other node and no root key. An expired one opens no connection.

| If | Then |
| --- | --- |
| A node was off past expiry, or has lost its disk | It learns the date from the first node that it dials, or that dials it, and renews in that handshake. |
| The whole cluster was off for years | Its date stood still, so nothing has expired. |
| Clocks are wrong, by any amount | Renewal comes up to twice as often, or later. Nothing is refused. |
| A node is removed or replaced | Every node refuses it from then on, whatever certificate it shows. |
| Both sites go back to disks over a year old | Clients that renewed since find the nodes' certificates expired. Use `credential issue --secrets` with a `secrets.json` as old as the disks. |

Expiry limits what a leaked working key is worth. It does not help against a [stolen config](../docs/install.md#what-to-keep-safe), which has no end and holds the master secret: [replace both](../docs/master-secret.md#if-a-nodes-config-was-copied).

### Sessions and authorities

A client's first connection to a site makes a post-quantum key exchange. For up to 7 days, later ones [resume that session](../docs/formats/wire.md#resumed-sessions)
at any node of the same site. Revocation and expiry apply to them as to any other. The keys that resume sessions are random and
only in the memory of that site's nodes, so neither a disk nor the master secret opens recorded traffic. After a whole site has
restarted, each client makes a full handshake again. Someone who has read a node's memory, or used its config, can pose as a node of
that site to resuming clients until that node is removed or replaced. That ends every session, as soon as its client has the new map.

The cluster's two authorities are valid until the year 9999, so there is no end to prepare for, and an erasure
receipt can be checked for as long as it is kept. Their keys stay, but after a [change of the master secret](../docs/master-secret.md) their signature alone lets nobody in.
