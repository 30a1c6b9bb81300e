# A package for machines that are only backed up

**The problem.** 0.7.0 put 123 MB on every laptop: the node, the S3 endpoint, the benchmarks, and the symbols of all.

| Option | Verdict |
| --- | --- |
| Only strip the programs | It is done too, but leaves 56 MB in one of them. |
| A second `main` package | The commands would have to move to a library first, about 90 files, for the same result. |
| A build tag, `client` | Chosen. The server's files in `cmd/lockvault` carry `!client`, and a plain `go build` still makes everything. |

The client is 27.6 MB for Windows. Its Debian package is 9.7 MB, and 28.4 MB once installed with the manual. The full package now installs 89 MB. `packaging/build-client` fails at 29 MB a program, and CI runs it.

The archive's commands then took it past that limit, to 29.03 MB. The help's layout was a `text/template`, which finds methods by name, so the linker kept every exported method of every type.
As a plain function it prints the same, and the program has 22.7 MB.

It keeps every command that needs only the `client` package, such as `status`, `report` and `erase`, since an officer's laptop runs those.
`credential` went with the server, because its check of names is the node's. `dashboard` went because it links Prometheus.

The two packages conflict and replace each other, so each machine has one `lockvault`. Removing one stops the agent and the timer, so the other starts those that are enabled when it is first installed.
The purge of the old one would have disabled the new one's timer, and now leaves it. The script of 0.7.0 does not, which the upgrade steps say.
