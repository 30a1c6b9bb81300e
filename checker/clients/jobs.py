"""A solo client that changes a machine's job, and has its agent run it: see docs/jobs.md."""
import json
import random
import shutil
import signal
import time
from typing import Any

from checker.clients.settings import Register
from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.mishaps import Process
from checker.rig.record import SITES, now
from checker.rig.run import ANY, Run

PATIENCE = 30  # seconds for an agent that calls every two to hear of a run and make a small backup


class Machine(Solo):
    """Its job has the name of its source."""

    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng, "agent")
        self.paths = Register(run, "job-differs")

    def order(self, verb: str, *flags: str) -> dict[str, Any]:
        return self.run.call("job", "job", verb, self.source, *flags, who="admin", site=self.rng.choice(ANY))

    def set_paths(self, paths: list[str] | None) -> bool:
        """None removes the job. Its window is half a day away."""

        def listed(out: Any) -> Any:
            return next((job["paths"] for job in out if job["name"] == self.source), None)

        hour, path = (time.localtime().tm_hour + 12) % 24, f"{self.top}/job.yaml"
        files.write(path, json.dumps(dict(sources=self.source, paths=paths, window=f"{hour:02}:00-{hour:02}:30")))
        change = self.order("set", "--file", path) if paths else self.order("remove")
        self.paths.changed(change, paths)
        for site in SITES:
            self.paths.check(self.change("job", "list", site=site, extract=listed))
        return bool(change["rc"] == 0)

    def run_job(self, content: str) -> bool:
        order, saved = self.order("run"), False
        if order["rc"] != 0:
            return False
        while not saved and now() < order["t1"] + PATIENCE:
            time.sleep(1)
            saved = self.read("cat", "latest", "n", "--source", self.source)["out"] == content
        self.run.record.note("job-run", t0=order["t0"], source=self.source, saved=saved)
        return saved

    def direct(self, agent: Process) -> None:
        try:
            for n in map(str, range(4)):
                files.write(f"{self.top}/{n}/n", n)
                followed = not self.run.stop.is_set() and self.set_paths([f"{self.top}/{n}"]) and self.run_job(n)
                if not followed:
                    self.order("run")  # if a site is away, the other must take this alone
                    break
        finally:
            agent.send_signal(signal.SIGTERM)


def jobs(run: Run, rng: random.Random) -> float:
    machine = Machine(run, rng)
    issued = run.call("issue", "credential", "issue", machine.source, "--out", f"{run.work}/{machine.source}.json")
    if issued["rc"] == 0:
        run.call("agent", "agent", who=machine.source, during=machine.direct)
        machine.set_paths(None)
        shutil.rmtree(machine.top)
    return 1
