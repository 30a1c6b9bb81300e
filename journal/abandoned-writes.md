# S3 writes that their clients have given up

## The problem

A client that gets no answer hangs up, repeats its write at another endpoint, and goes on. If the first try is carried out later, it erases a newer object ([MA1](bugs/MA1-abandoned-write-erased-a-newer-object.md)). S3 gives a request no identity that lasts over its tries, so the cluster cannot know that it has been made already.

## Options

These were reasoned, and only the last was built.

| Option | What is wrong with it |
| --- | --- |
| Look at the connection before the commit | A balancer may keep the connection open. And a busy endpoint that freezes has some writes between that look and their commits, so the look alone misses the common case. |
| Refuse a write that was signed before the present version's date | A client's clock may be 15 minutes off. One that is slow could not overwrite its own object for so long, and one that is fast would not be protected. A node with a fast clock would close the key to all. |
| Learn each access key's clock from its requests | Many machines share a key, and all have the balancer's address. |
| Make each late write conditional, so that the log judges it | Every write of a client with a wrong clock would need an upload of its own and a reservation at the other site. |
| **Look at the connection, and compare signatures with signatures** | Chosen. It needs a field in the manifest, and so level 5. |

A version records `sent`: its signature's date, plus the time for which its body kept coming. A gap in the body counts for 5 s at most, since bytes may lie in a buffer. So a slow upload counts from its end, and a frozen endpoint gains little.
A write is refused if the present version's `sent` is over 5 s after its own. For one client both dates are of one clock, however wrong that is. The gateway judges a put at each try of its commit, so an endpoint may freeze at any point. A delete names the version that it erases, so the endpoint can judge that.

Two clients may have different clocks. A write whose `sent` is within 5 s of the gateway's clock is not late, and is never refused, so a fast clock closes no key. A slow one gets 503. If it signs a write of the same object again at least 3 s later, and that arrives with the same lag, the lag is its clock's. That write is then not judged, and its version has no date.
The first form of this rule went by the request's address and lag alone, and [a tester broke it](bugs/TS1-stale-writes-vouched-for-each-other.md).

## The gap that remains

A stale write erases a newer version only if its connection looks open when the endpoint last looks, or the endpoint freezes after that look, **and** one of these holds:

- The cluster is below level 5, or the newer version was written by an endpoint of 0.8.0 or by such a repeat, and so has no date.
- Two stale writes of one object were signed 3 s or more apart, and are held up equally long.
- The newer version was signed within 5 s of it, or 10 s if the freeze fell inside its body.
- It is presigned, and was held up before the endpoint read it. Nothing in such a request says when it was sent.
- The client's clock is fast by just the delay, to within 5 s, or the newer version's writer has a slower clock.
- The newer version commits between the gateway's look and the log's entry. That is milliseconds, unless the gateway stalls too. An endpoint that is awake then ends the upload within a second of the hang-up.

The completion of a multipart upload goes on after a hang-up, since a large one may outlast every try of its client. Only the dates guard it.

A stale PUT can also bring back a key that was deleted meanwhile, in a bucket without versioning, since nothing is left to compare with. That erases nothing.
In a bucket with versioning no write erases anything, and the gap can only show the wrong version.
