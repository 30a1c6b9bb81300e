# F251: An agent kept the time zone in which it started

Fixed.

**Found by** a tester of the clients (a model), as a lead.

**How it showed.** In a test that changed the zone's file, the agent's clock kept its offset. So a machine that has travelled would run its night's jobs by day.

**Cause.** Go reads the local zone once.

**Fix.** The agent reads `/etc/localtime`, or the file that `TZ` names, whenever it plans. Windows has no such file, so there it still needs a restart.

**Cost.** One small read for each look at the clock.

**Test.** `TestF251_TheAgentFollowsItsMachineToAnotherZone`.
