# Z13: On a slow link, MariaDB dropped a dump that was left unread

Fixed in 0.8.0. Released in 0.7.0 and earlier.

**Found by** a tester (a model) who went through other tools' public bug reports.

**How it showed.** Under `--limit-rate 128KiB`, or on a link of 2 Mbit/s, `mariadb-dump` ended with error 2013 and no backup was made. The server drops a client that takes nothing for 60 s.

**Cause.** The pipeline takes a stream in bursts. A query gathers up to 19 MiB and charges them to the budget at once, and the stream is then not read until most of that has been sent.

| Option | Verdict |
| --- | --- |
| Shrink queries with `--limit-rate` | Not built. It does nothing for a link that is simply slow. |
| Size budgets, queries and puts by the measured rate | Not built. The first 24 MiB are taken before any put is answered, and at 2 Mbit/s they alone take 100 s. A slow start would cost every fast backup. |
| Spool the stream to a file | It needs a disk as large as the dump, and leaves plain data there. |
| Read a fixed trickle during a pause | A socket is writable again only once much of its buffer has drained, so the trickle must be large. It then fills any bounded memory. |
| **Read ahead by a share of the room that is left** | Chosen. It knows nothing of the pipeline, so it also covers elections and short cuts. |

**Fix.** A stream that has not been read for a second is read ahead into at most 48 MiB. Each second takes a 300th of the free room, which is 160 KiB at first. Once the pipeline has paused for longer than 300 s, the room is spread over that time.
The reading thus settles at the link's own rate, and never stops. The clock is the stream's last read, and not the pipeline's: while the pipeline drains what was read ahead, the stream must still be read.

**Cost.** A backup that never pauses for a second reads nothing ahead. The S3 endpoint does not read ahead, since it has many objects under way.

**Limit.** No reader can help a server that must hand over more in a minute than the link carries, as with one row of many megabytes. Raise `net_write_timeout` there.

**Tests.** `TestZ13_ADumpIsReadSteadilyHoweverSlowlyItIsSent`, whose three cases all fail without the fix, and `TestReadingAheadIsBoundedAndKeepsOrderAndErrors`.
