# D43: A lawful replacement was refused just after nodes had come back

Fixed. The check asks again for ten seconds before it refuses.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `TestR8_ALostSiteIsReplacedAndShutOut` failed once, on busy cores. Every node of the surviving site was up, and `site replace` said that it could read too few shards. That would tempt an operator to give `--accept-loss`.

**Cause.** The check of [D8](D8-replace-drops-last-copy.md) took the leader's first count of missing shards for final. That count comes from work in the background, and can be from before the nodes came back.

**Test.** `TestR8_ASiteIsReplacedJustAfterTheOthersNodesHaveComeBack` failed in 20 of 24 runs without the fix, and in none of 24 with it.

**Cost.** A true refusal, and `--accept-loss`, take ten seconds. A leader with so many keys that its count takes longer would still refuse, until the command is repeated.
