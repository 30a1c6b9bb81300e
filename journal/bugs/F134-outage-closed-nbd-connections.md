# F134: An outage closed an NBD connection in the middle of a reply

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** Both sites stopped while a slow client read 1 MiB at a time. The connection was closed, where the manual promised EIO and reads that work again.

**Cause.** The lease ran out while the reply waited for room. Any failure of a send ended the connection.

**Fix.** The rest of the reply waits until a site grants a lease. An erasure still ends the connection.

The promised EIO cannot be sent: the reply's header has said that the data follows, and the data may not leave without a lease. So the tester's script, which starts the sites only after that EIO, now waits. With the sites started meanwhile, it gets its data on the same connection.

**Cost.** That client hangs for the outage.

**Test.** `TestF134_AReplyWaitsOutAnOutageButNoErasure`.
