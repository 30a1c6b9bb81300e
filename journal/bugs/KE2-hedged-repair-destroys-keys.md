# KE2: A slow host beside wrong disks destroyed keys

Fixed, by the rule of [KE1](KE1-rolling-start-destroys-keys.md).

**Who found it.** A tester (a model), on 0.8.0.

**How it showed.** Three nodes of each site ran on empty folders while another host kept freezing for half a second. With the right disks back, up to 140 of 500 locked backups had no key.

**Cause.** A rewrite was hedged like a new key. A sound holder that was 30 ms late lost its place to a spare on a wrong disk, and then destroyed its shard of the old secret.

**Fix.** The hedge stays, since where the new shards land no longer decides whether the old ones go.

**Test.** `TestKE2_ASlowHostBesideWrongDisksLosesNoKey`, at level 4. It fails on 0.8.0.

**Cost.** None beyond that of KE1.
