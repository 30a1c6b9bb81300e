# F56: Endpoints and mounts never learnt of a replaced site

Fixed.

**Found by** a tester of the clients and connectors (a model).

**How it showed.** East was replaced. When west later failed, endpoints answered 503 although the new east was whole, and a restart did not help. An idle mount failed likewise.

**Cause.** Only a backup or a long read asked for new nodes, and an endpoint kept the cluster's map in memory alone.

**Fix.** Endpoints, mounts and NBD servers follow the nodes for as long as they run. An endpoint keeps the map in its cache folder, since its service cannot write its config.

**What failed.** At first an idle endpoint with `--site` asked only that site, whose nodes were gone. The agent was left out too: see F151. A tester of the fix (a model) showed both.

**Cost.** Each makes a small call every five seconds, and the endpoint's service gets a folder.

**Test.** `TestF56_EndpointsFailOverToASiteThatWasReplaced`.
