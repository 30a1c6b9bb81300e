# N66: any job with paths stopped the timer

The packaged timer saves `/etc` and `/home`. It stood down as soon as a job saved any path, even `/srv` alone. Those two folders were then saved no more, and the report was content, since the machine had a backup each night. A tester found it.

The agent's unit now passes it the timer's `PATHS`, and the timer goes on until the jobs save them all. A job that keeps to one file system counts only for the folders that it names.

The test is `TestI5_TheTimerStandsDownOnlyForPathsThatAJobHasSaved`.

**Cost.** A machine may run both the timer and its jobs.
