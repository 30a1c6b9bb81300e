# L1: A late copy of a request acted after its answer

Fixed. Every change carries a ticket that perishes, and only the log that judges it can settle a try that got no answer.

**Who found it.** The review of 0.4.0.

## How it showed

A client's first try was held up in the network, and its second was answered. The first arrived afterwards.

| Request | Answer | What the copy did |
| --- | --- | --- |
| `release --source` | 4 | Lifted a legal hold that was placed later |
| `case close` | 3 | Closed the case |
| `credential revoke NAME`, `quota set` | 0 | Ended a later credential, and brought a removed quota back |
| `erase`, with its home then on old or empty disks | 3 | Erased the backup once its lock had ended |

## Cause

A request was valid for ever, and only a record of its end stopped it. For a backup that record was at the home alone, and there was none for "no such backup".
Holds on sources and policies kept their last 32 successes. Closings, quotas and revocations kept nothing.

## Fix

Package `requests` serves the state machines of the catalog, the map, the cases and the credentials (R18).

- The client fetches a ticket from the judging cell: a request ID, the cell's token and its run time. The state machine refuses another token, or an age over two minutes.
- A cell's leader logs a new token at each start, before the cell reads alone or opens. A token that changed only at a comparison with the twin would not do, since a site alone replaces its twin and revokes recovery credentials.
- The entry that carries a request out marks its ID as used. After any error the client withdraws the request, and the log says whether it was in time. These marks are kept for good: each is smaller than the change's audit entry.
- "No such backup" is logged for an ID that may yet become one. A driver whose ticket has perished cancels its intent.
- A commit carries a ticket too, which comes with the backup's ID and so costs no call. It needs no mark, since the upload's end is its verdict. Clients up to 0.4.0 commit without one, as before.

`site accept-old` has no ticket. Only the cell that it is about takes it, and it applies to what that cell has forgotten at that moment.

The first version trusted a node's refusal if the client knew of no unanswered try. Simulation seeds 2264 (`replace`) and 2378 (`turns`) showed that the node itself may repeat its command,
to a judge that has lost its log and taken the map from its twin. The hold was then refused as one that stood already. So after a conflict, a node gives no final answer.

## Tests

`TestR18_*` in `node`, `twin` and `requests`. Those in `node` jam the client's connection just after the ticket, and check that the change itself arrives late.
They fail when every ticket is valid, `Request.Admit` admits everything and `Request.Used` knows nothing. So do the scripts that hold the second call.

The two scripts held a client's first call, which is now the harmless fetch of a ticket. Their replacements hold each of the two calls in turn, and are otherwise the same.

## Cost

- One more round trip for each change, and one more entry in the log for each that fails without a logged verdict.
- Clients up to 0.4.0 can make no change, and are told to upgrade.
- A change to the map exits 6 if cell 0 of the first site restarts between its ticket and its entry.
- `credential issue` and `erase --case` can exit 6 where they exited 5 and had left a record.
- The log has a new machine, and a new version of the command about cases.

## What was rejected

- Tickets alone: they do not stop a copy that is seconds late.
- A flag in each reply that says "logged": every reply's type would need it, and an error has no fields.
- Trimming the marks: a client that slept past the trimming could take a new ticket and act twice.

**Attacked.** By reading: entries that old disks had yet to commit when the token changed, intents that return on newer disks, and withdrawals at a restarted judge. Nothing came of it.
The scripts `late-copy-repeats-a-change` and `refused-erasure-acts-after-rollback` pass, but hold only the ticket. `TestR18_ALateCopyUndoesNoLaterChange` and
`TestR18_ARefusedErasureStaysRefusedThoughItsHomeGoesBack` replace them, the second now with empty disks too, as its script had.
