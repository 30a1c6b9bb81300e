# The time that the tests take

## The problem

`go test ./...` took 15 minutes on two cores, and should take well under ten. All figures here are from two cores that other work was using too,
so wall times are upper bounds. `time` misses the nodes of a development cluster, which are nobody's children. A wrapper that adopts orphans counted them.

## Where it went, and what was done

| Part | CPU before | Change | After |
| --- | --- | --- | --- |
| The Debian package's test | About 170 s on a cold build cache | `-trimpath` and `CGO_ENABLED=0` had Go compile every dependency again. The test builds without them, and CI builds the real package. | One link |
| `internal/node` | 257 s, 62 tests | The index opened an iterator for each empty partition, and worked out its owners again at each change of the map. The collector runs less often. | 214 s, 69 tests |
| `internal/tools/sim` | 52 s | Five seeds and two planted bugs, in place of 72 and 14. The rest run on request. | 11 s |
| `e2e/` | Over 600 s, in 800 s of waiting and work | A package ran one cluster at a time, though most tests wait for leases and locks. Two may now run, but for the three under load. | 570 s |

The whole took 24 min 53 s at 9991fe2 and 13 min 1 s at 144148b, each with the project compiled afresh. The machine was busier for the first, so the gain is less than it looks.

## The floor

The aim is missed. The second run used 1,203 CPU seconds, which is ten minutes on two cores with no wait at all. About 245 of them compile, vet and link.
No package took over 201 s, a third of `go test`'s own limit.

What is left is flat. A cluster costs 1.8 CPU seconds to start, and there are about 45 of processes and 70 in simulated time, where a fifth is TLS handshakes.
The dearest tests are fault tests, whose load must stay. Sharing clusters between tests would save about a tenth, and let one test's faults reach another. It was not tried.

## The race detector

`go test -race ./internal/stores/twin` aborted inside ThreadSanitizer in 3 of 4 runs, as in golang/go#78156. It seems to need two threads that run one bubble's timers at once.
One thread for the longest test alone still left 2 of 6. With one thread for the package, under the detector only, 8 of 8 pass.
