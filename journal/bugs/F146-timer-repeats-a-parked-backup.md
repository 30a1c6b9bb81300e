# F146: The packaged timer would repeat a parked backup every 15 minutes

Fixed.

**Found by** a tester of the connectors (a model), by reading.

**How it showed.** With `--park` in `OPTIONS` and a site away, the unit takes exit 9 for a failure, and would park some hundred backups a day. It was not run under systemd.

**Cause.** `RestartPreventExitStatus` lacked 9.

**Fix.** It has it.

**Cost.** None.

**Test.** The test of the package in `e2e/operate/install_test.go` reads the unit.
