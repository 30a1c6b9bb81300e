# TS3: A client with a slow clock cannot at once replace what another has just put

Open. MA1's fix has caused it, and stays, since MA1 lost data.

**Found by** a tester who attacked that fix (a model).

**How it shows.** A client's clock is 60 s slow. Its DeleteObjects gets `ServiceUnavailable` for each key that another client has put within that minute, and boto3 does not repeat those. A single write gets 503 until it is signed again 3 s later.

**Cause.** One request from a slow clock is the same, byte for byte, as one that a balancer has held up for as long. [The decision](../abandoned-writes.md) has what was weighed.

**Test.** `TestKnownBug_TS3_ASlowClockReplacesWhatAnotherHasJustPut`.
