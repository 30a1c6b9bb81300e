# One way to start, and no standing down

**The problem.** The node, the agent, the endpoint and the dashboard each chose their own signals and log, and their units restarted in three ways. Nodes had been mended for a closed log, and a tester then ended the agent in just that way ([MA6](bugs/MA6-backups-stopped-in-silence.md)). The agent also inferred what the timer would save, which had bred N66, I5, F144, F243 and two more bugs.

**Starting.** `daemon.Start` catches SIGPIPE and SIGHUP, puts a bounded queue before the log, and sets `HOME` if it is missing. A job's command gets that queue as its standard error. The Windows service runs the `agent` command, so it has the same.

- Changing only the units was not enough. A stuck reader would still stop the agent, and a command would still die of the closed log.
- A first draft only let the agent outlive a hang-up. But the same hang-up can cut its dump short, with exit 0. So a dump fails if one came while it ran, as in `backup`.
- The agent's and the endpoint's units have `Restart=always`. A node's cannot, since a removed node exits 0 and must stay stopped. A test holds that all three restart after any death.

**The timer.** Rereading `PATHS` would have mended one bug, and left the lapsed `--lock` and the next one. The inference is deleted, and both run, which costs a second scan and few bytes. The upgrade disables a timer that is standing down, so that a fleet does not start to back up twice.

Disabling every such timer would have made MA6 permanent on the machines that had it. So the package compares `PATHS` with the running agent's command line, and wants `OPTIONS` empty. In any doubt the timer stays.

**What it costs.** A disabled timer no longer steps in when a job fails. A program that a job's command leaves running loses its standard error two seconds after that command ends.

**Shown only by reading.** No real systemd ran. That `Restart=always` and `User=root` do what is wanted is taken from systemd.service(5) and systemd.exec(5). The package's script ran with a stand-in for `systemctl`, and the Windows service under Wine.
