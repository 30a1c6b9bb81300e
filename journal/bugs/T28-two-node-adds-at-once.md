# T28: Two `node add` at once both exited 0 and added one node

Fixed. Commands that share a secrets file take turns, and the cluster takes only the same node for a repeat.

**Who found it.** A tester of the operator's tools.

**How it showed.** Two commands each added a disk of one host. Both printed the same node, and the secrets noted the folder of whichever saved last.

**Cause.** Both chose the next ID and the host's first free port, and the cluster compared only those two. Each command also saved its own copy of the secrets.

**Fix.** The commands that write the secrets lock a file beside them, from reading to saving. A new node carries a digest of its folder, and a repeat must match in that, its name, site, cell and rack. So with two copies of the secrets, the later command exits 1.

**Tests.** `TestTwoDisksOfOneHostAreAddedAtOnce` (`e2e/sites`) and `TestAnotherNodeWithTheSameIDAndAddressIsNoRepeat`.

**Cost.** The map's nodes have a new field, `disk`, which older releases ignore. An empty `.secrets.json.lock` stays beside the secrets. Where it cannot be made, commands do not take turns.
