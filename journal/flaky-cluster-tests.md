# Tests of whole clusters that failed now and then

## The problem

About one test failed in each whole `go test ./...` on 32 loaded cores, and a different one each time. This page is about those in `e2e/`.

## Causes

| Cause | How it was shown | Fix |
| --- | --- | --- |
| Tests in `internal/client` make mount namespaces. Each copies every mount on the machine, and the copy keeps the file system loaded. So `umount` in another package wrote nothing, and a copy of the disk lacked its files. | `TestN37_ACloneWithTheDisksInodeGetsItsOwnBytes/copied_volume` failed once in CI. Beside a loop of `unshare -m sleep 3` it failed 4 times of 4, with the same message. | `needtest.OwnMounts` gives each package that mounts a namespace of its own. Beside the same loop the test passed 7 times of 7. |
| A child that a parallel test forks holds the process's open files until it starts its program. `umount` just after `DescribeTree` can then find the mount busy. | Found by reading. A small program with those steps met it in 1 of 178 rounds on busy cores. | `umount` waits in `e2e/backups`. |
| `wineserver -k` fails if the server has ended, as it does three seconds after its last program. A new Windows machine runs `cp` and `ld` in that gap. | Found by reading. Without a server the command exits 1. | That exit is allowed. |
| `status --wait-healthy` asks again after its wait, and leaves out a node that is late for that. Tests took figures from the answer. | Found by reading. | `WaitHealthy` returns only a healthy status. |
| `quotasHold` took an unsigned difference of two counts that are usually equal, and cleanup can lower the second. | Found by logging each bound's margin. | It compares with a sum. |
| A backup could hear a hang-up too late, about once in 5,000 times on busy cores. The suite has a dozen such chances. | [C70a](bugs/C70a-hang-up-heard-too-late.md) | In the product. |

The first cause had been met before, and mended in each test alone: see [T31](bugs/T31-remount-keeps-old-cache.md).
A namespace only for `e2e/` would have been worse than none, since it would hold the other packages' mounts for minutes.

## The runs

Four shuffled packages at a time shared six cores, on commits from a2c3c542 to 89354462. In 29 of the 33 runs, a script also froze each node for 50 to 800 ms about once in ten seconds.

| What | Runs | Failed |
| --- | --- | --- |
| `locks`, `storage` | 5 each | 0 |
| `fleet`, `sites` | 4 each | 0 |
| `operate` | 4 | 3, each since `TestDevCommands/bad_input` saw that the script had paused a node |
| `backups` | 3 | 0 |
| `browse`, `s3`, `windows` | 2 each | 0 |
| `laptop`, `upgrade` | 1 each | 0 |
| Twenty tests of `backups` that rest on signals or timing | 6 each | 0 |
| Four tests of hang-ups and pipes, after the fix of C70a | 20 each | 0 |
| CI's recorded check; its check of outages | 5; 3 | 0 |
| CI's short history on a disk; its known bugs | 2; 3 | 0 |

So the runs found nothing that reading had not, and they are too few to rule out a test that fails once in ten runs. Freezes over a second, after which nodes give each other up, were not tried.
The numeric bounds were logged in most runs. None that depends on chance or on load came near its limit.

## Without root

A whole suite without root failed one test, and always would have. Wine could not mark a read-only file as hidden, so the client now sets read-only last.
Nor can Wine then open that file to clear the mark, so without root `TestOnWindowsAttributesAndTimesAreSet` stops before that step. With root it checks what it did.

## Whole suites after these mends

| Commit | How | Result |
| --- | --- | --- |
| 2e52e9ef0 | Shuffled, on 20 cores | Passed |
| 8cec352ee | Shuffled, on 20 cores, without root | One test failed, for the reason above |
| 8cec352ee | Shuffled, on 20 cores | Passed |
| 0bbe18e3b | In CI, on 32 cores | Passed |
| 13980980e | The `stalls` and `storage` packages together, on two cores, without root | Passed, in nine minutes |

No test failed by chance in these. They are not three shuffled passes in a row, and the whole suite has not run on two cores.

## Output that was dropped

With the machine's load at 400, `case show --json` once seemed to exit 0 and print nothing. The command has no such path. By reading, the cause is the harness: it closed a command's pipes a second after its exit, whether or not its own goroutine had run and read them. It now allows 15 s. No assertion changed.
