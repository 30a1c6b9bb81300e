# D48: A twin's node with a longer log of an old history hid another's erasure

Fixed. A cell that must serve alone also hears each node of its twin that counts more than those it has heard.

**Who found it.** A tester of the core, by reading; a developer then showed it.

Suspected by a tester of the core, from the code.

**How it showed.** West had been rebuilt, and a backup erased since. East started on images of whole machines from before the erasure. Two of west's nodes ran, one of them on its disk from before the rebuild, and the client reached neither.
East restored the erased backup, although the other node knew better. [X1](X1-whole-machines-go-back.md) says that one such node is enough.

**Cause.** East copied only from the node with the highest index in its log. Indexes of different histories cannot be compared, and a rebuilt log starts from nothing.

**Fix.** Each node also gives its counts of commits and removals, and the lengths of its two trails, which mean the same in every history. Within one history they grow with the index, so no further node is heard then.

**Test.** `TestR16_ATwinsNodeWithALongerOldLogHidesNoOtherWitness` fails without the fix.

**Cost.** One field in a reply. If such a node starts while the cell is serving already, it is heard at the leader's next look, and answers do not wait for that.
