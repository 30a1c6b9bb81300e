# KE6: A key that was filed after its holder had died was never repaired

Fixed. The leader goes on counting keys for as long as any member is down or leaving.

**Who found it.** A tester (a model), on 0.8.0.

**How it showed.** The link was cut for 40 s during a commit, and a holder of its key died meanwhile. The key stayed at five shards, while `status` said that two more nodes could go.

**Cause.** The leader stopped its surveys once one had found nothing and 10 s had passed, since no write could then name the dead node. But a key is stored first, and may be filed minutes later.

**Fix.** The surveys stop only while every member is usable, when no key can be stranded whatever it names.

**Test.** `TestKE6_AKeyThatIsFiledAfterItsHolderHasDiedIsCountedAndRepaired`. It fails on 0.8.0.

**Cost.** While a node is down, its leader reads the sums every 2 s. Where those do not cover all keys, it spends at most a thirtieth of its time on that.
