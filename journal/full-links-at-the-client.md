# Full links at the client

## The problem

A crowd behind one full link saved nothing ([LI2](bugs/LI2-crowd-on-a-full-uplink-saves-nothing.md)), and its restores failed ([LI3](bugs/LI3-restores-fail-on-a-full-link.md)). On such a link TCP's own backoff silences a connection for seconds, and at worst for minutes. The client took a second of silence for a dead node, and threw megabytes away each time. More patience for everyone is no cure: a dead node must cost a backup under two seconds, and the tester found that patient restores still sent half as much again.

## What tells a full link from a dead node

| Evidence | Verdict |
| --- | --- |
| The kernel's count of resends | Not built. It differs on each system, ends at a proxy, and looks the same for a dead host. |
| Asking another node | Not built. It needs a handshake on the link that is full, and its silence proves as little. It is the way to make a dead node cheap on a slow link too. |
| Earlier silences that ended well | Already there, up to 4 s. A node that freezes again and again earns the same, so it cannot be raised. |
| The speed of the bytes that did come | Chosen. A frozen node's bytes come at full speed when they come. A full link's crawl. |

The receiver of a message divides its arrival into steps of 200 ms or more. A server reports its steps in the pongs that it already sent during a long request. The first step of a message is not timed, so one freeze or one lost packet counts for nothing, and a quick path is never measured at all. A silence is borne for the longest of these:

- the time that the path needs for 512 KiB, which is under two seconds from 2 Mbit/s up;
- on a slower path, four times its longest stall, up to a minute for a client and 30 s for a node;
- on a slower path, the time already spent on the message under way, up to two minutes.

A client has one path. A node has one for each site, but a single slow node speaks only for itself.

Patience keeps the work. Three more rules keep a loss small, and all are in `remote/transfer.go`:

- A call carries what one connection moves in 4 s, and 64 KiB or one chunk at least.
- A client has one call under way for each 32 KiB/s of a connection's rate. More calls lower that rate, so the number settles near a square root. A fixed single call would have been simpler, but would slow a long path that loses packets at random, where many connections do help.
- The first calls leave at full size, so that quick links pay nothing. One that turns out far too large, and has got under an eighth of its way, starts again in pieces.

## Figures

These are the tester's scripts on real processes: a drop-tail queue of 50 ms, cubic, and every node up. "Useful" is the data's size over all bytes that the link carried, headers included, so about 95% is the most possible. Three cores of a busy machine ran several at once.

| Load | 0.8.0, by the tester | Runs of 0.9.0: useful, and seconds |
| --- | --- | --- |
| 60 backups of 3 MiB, 10 Mbit/s | None saved in 270 s, after 321 MiB | 90%, 170; 90%, 175; 91%, 181 |
| 240 of 3 MiB | Not run | 82%, 740; 84%, 735 |
| 240 of 1 MiB | Not run | 79%, 261; 80%, 267 |
| 25 restores of 16 MiB, 20 Mbit/s | Ten exited 5 | 94%, 182; 93%, 184; 93%, 187 |
| 100 of 4 MiB | Not run | 89%, 188; 92%, 192; 92%, 194 |

No command failed in any of those runs. The first of each row came before the last of the steps below. The aim was 85%, which the 240 backups miss.

## Wrong guesses, and what each step gained

- **Restores of 16 MiB wasted 20%, and those of 4 MiB only 11%.** The larger ones read from the holders, over four connections and outside the turns. Once those reads could start again too, 498 MiB fell to 427.
- **Small backups collapsed although large ones were cured.** Of 240 backups of 1 MiB, 12 were saved in 400 s, with 475 MiB carried. Each was one Save of several minutes. Withdrawing it for an upload saved all 240 with 325 MiB.
- **A path was forgotten after a minute,** which is less than a silence that it explains. Five of those 240 so exited 5. A client now remembers for three.
- **The rate while bytes move overstates the share** about fourfold, since stalls are few and long. Counting the stalls, a limit of a minute in place of 30 s, and fewer pings together took 325 MiB to 305. Four times the longest stall took it to 299.

## What stands in the way

With 240 machines on 10 Mbit/s, the router's buffer has 260 bytes for each, and a quarter of all packets are dropped. Even one connection for each machine is then too many. TCP starves some for over a minute, and each that is given up loses about 40 KiB and a handshake: in the run of 305 MiB that happened 540 times. Each machine also pays once for the start of its first call, about 35 KiB. Only fewer machines at once would cure it, and clients do not know of each other. A node could tell those of one address to take turns.

## Slow clients and a node's memory

A request holds its whole size from its first byte, so 256 laptops with a Put each could hold a node's 1 GiB for minutes. Small pieces end that for new clients. For the others, requests that have taken three steps may hold only three quarters of the room, and one beyond that is refused as busy at once. Charging bytes as they arrive would only have doubled the number that it takes. `TestCrawlingRequestsLeaveRoomForQuickOnes` shows it.
