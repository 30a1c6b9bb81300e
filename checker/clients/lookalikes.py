"""A solo client whose case meets a lookalike, or a path that must not count as one: see docs/erasure-requests.md."""
import os
import random
import shutil

from checker.clients.own_case import Case, go_through
from checker.rig import files
from checker.rig.run import ANY, Run


class DoubtfulCase(Case):
    """Two backups hold the case's path, and a third holds something like it."""

    def __init__(self, run: Run, rng: random.Random) -> None:
        super().__init__(run, rng)
        self.way = rng.choice(("neighbour", "namesake", "namesake beside", "moved", "renamed"))
        self.doubtful: list[str] = []  # the lookalikes in the third backup
        if self.way == "renamed":
            self.path = "p"
        elif self.way == "neighbour":
            self.folder, self.path = "4471", "4471/secret"

    def back_up_another(self) -> bool:
        if self.way == "renamed":
            self.doubtful = [f"{self.top}/renamed"]
            os.rename(f"{self.top}/p", self.doubtful[0])
        elif self.way == "neighbour":  # on many file systems it takes over the inode
            shutil.rmtree(f"{self.top}/4471")
            files.write(f"{self.top}/4472/secret", "another patient's")
        elif self.way == "moved":
            shutil.rmtree(f"{self.top}/p")
            self.doubtful = [f"{self.top}/q/secret"]
            files.write(self.doubtful[0], "perhaps the same patient's")
        else:
            if self.way == "namesake":
                shutil.rmtree(f"{self.top}/p")
            self.doubtful = [f"{self.top}/snapshot/p/secret"]
            files.write(self.doubtful[0], "perhaps the same patient's")
        return bool(self.save(self.top)["rc"] == 0)

    def redact_what_is_due(self) -> bool:
        event = self.command("redact", "--yes", doomed=bool(self.doubtful))
        if event["rc"] in (5, 6):
            return False
        self.run.demand(event["rc"] == (7 if self.doubtful else 0), "case-redact-exit", event, self.way)
        shown = self.run.show_case("change", self.source, site=self.rng.choice(ANY))
        shown["out"] = [backup[1:] for backup in shown["out"] or []]
        if self.doubtful:
            self.expect(shown, "lookalike-missed", [["lookalike", self.doubtful]])
        else:
            self.expect(shown, "false-lookalike", [])
        return not self.doubtful or self.close_too_soon()

    def rule(self) -> bool:
        """An included lookalike is redacted. One that is ruled out stays, and so does a neighbour."""
        included = bool(self.doubtful) and self.rng.random() < 0.5
        ruling = ("include",) if included else ("rule-out", "--reason", "test")
        for argv in ((*ruling, "--all"), ("redact",)) if self.doubtful else ():
            event = self.run.persist(lambda: self.command(*argv, "--yes"))
            if event["rc"] != 0:
                return False
        found = self.ask("find", "secret", "--source", self.source, extract=len)
        self.expect(found, "ruling-not-followed", 0 if included else 1)
        return True


def lookalikes(run: Run, rng: random.Random) -> float:
    case = DoubtfulCase(run, rng)
    return go_through(case.back_up, case.back_up_another, case.open, case.redact_what_is_due, case.rule, case.close)
