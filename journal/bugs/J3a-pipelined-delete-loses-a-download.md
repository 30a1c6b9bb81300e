# J3a: A delete that is pipelined behind a download of its key loses both answers

Fixed. The fix of J3 caused it.

**Found by** a tester of that fix (a model).

**How it shows.** A client sends a GET and a DELETE of one key on one connection, without waiting in between. After five seconds the object is erased, and the end of the download never comes. The usual SDKs do not pipeline.

**Cause.** A download's lease lasts until its connection is read again, and the second request is in the library's buffer already. So the delete waits that lease out, and the buffered answer is then refused.

**Fix.** A download sets a deadline for its writes, at which the library sends the whole answer before it takes the next request. Each request begins by ending its connection's last download.

**Cost.** Pipelined downloads no longer share packets.

**Test.** `TestJ3a_ADeleteThatIsPipelinedBehindAGetLosesNoAnswer`.
