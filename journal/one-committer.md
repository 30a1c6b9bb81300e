# One committer

## The problem

A small backup and a large one each built their own record, in `gateway/small.go` and `gateway/commit.go`, and parking repeated the checks of names and quotas. A new field had to be written in both. The gateway also held the comparison with earlier backups, the groups, and the rules for names that are saved once: 4,107 lines, which every change to the night had to touch.

## The change

It only moves code. No call, log entry or stored byte changed.

| Package | Job |
| --- | --- |
| `gateway` | Checks what a client sent, and makes a `Candidate` of it |
| `compare` | Holds a candidate's tree against earlier backups |
| `commit` | Describes the candidate, logs or parks it, and confirms it |

A candidate is either stored, by an upload of its own, or unstored, with chunks that a group has yet to write. `Committer.Commit` takes both, and one function builds the record's contents.

## What was weighed

| Option | Outcome |
| --- | --- |
| Have stored candidates join groups at once | That is the aim, but it changes the log's commands. It is left to the new commit path, which now has one place to do it. |
| Put `group` inside `commit` | `group` has no clock or I/O, and is tested as a pure protocol. It stays apart. |
| Rename the calls `gateway.joinGroup` and `gateway.name` | Nodes of 0.7.0 would not know them. Only their messages moved. |

The two branches still differ in how they charge a quota and date a record, since a group does both for all its members at once.

## Checks

The tests of the gateway, of groups, parking, names, objects, cases and quotas passed unchanged, but for the package names of two messages. Its cost was [measured only together with the rules for jobs](cost-of-lines.md).
CI now runs the race detector on the log, these packages and one seed of the simulation. Its first run found no race.
