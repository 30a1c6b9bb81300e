# LC2: The only whole dump expires beside cut-off ones, if it is dated and came in after them

Open. It loses data.

**Found by** [the model of the last copy](../last-copy-model.md), and repeated on real processes.

**How it shows.** The cluster's own dumps have been cut off from the first, at 20 bytes. Yesterday's whole dump then comes in, with `--taken` or from an archive, and the policy keeps it. Once the first cut dump is erased or redacted, the whole one expires at once, although only cut ones are left. It needs no erasure if the policy has thinned the cut ones before it comes in. It stays if it came in before them.

**Cause.** Not known, since the model's author has not read the planner. From outside, it is the second half of EX2, for history that comes in late.

**Test.** `TestKnownBug_LC2_ErasingACutDumpExpiresTheWholeDatedOne`. With the fix, delete `meetsLC2` in `node/tests/lastcopy`.
