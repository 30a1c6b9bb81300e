"""A solo client whose source has a full job and a quick one: see docs/restore.md."""
import random
import shutil

from checker.clients.solo import Solo
from checker.rig import files
from checker.rig.run import Run

JOBS = {"full": (), "quick": ("--exclude", "archive")}


def two_jobs(run: Run, rng: random.Random) -> float:
    """`--job` gives that job's newest backup, and without it `last-normal` and `lock latest` give none."""
    own, newest = Solo(run, rng, "two-jobs"), {}
    turns = [*JOBS, *rng.choices(list(JOBS), k=rng.randrange(3))]
    marked = False
    files.write(f"{own.top}/archive/old", "old")
    for turn, job in enumerate(turns):
        files.write(f"{own.top}/turn", str(turn))
        saved = own.save(own.top, "--job", job, *JOBS[job], ordinary=True)
        if saved["rc"] != 0:
            shutil.rmtree(own.top)
            return 1
        if not saved.get("unparsed") and saved["out"].get("doubtful"):  # the judge then demands a fault
            marked = True
        newest[job] = str(turn)
        run.stop.wait(rng.random() * run.args.pace)
    shutil.rmtree(own.top)
    for job, wanted in newest.items():
        name = rng.choice(("latest", "last-normal"))
        refusable = marked and name == "last-normal"
        answer = own.read("cat", name, "turn", "--source", own.source, "--job", job, refusable=refusable)
        own.expect(answer, "Z7-wrong-job", wanted)
    for event in (
        own.read("cat", "last-normal", "turn", "--source", own.source, refusable=True),
        own.change("lock", "latest", "--source", own.source, "--for", "1s", refusable=True),
    ):
        run.demand(event["rc"] not in (0, 4), "Z7-chose-in-silence", event, event["out"])
    return 1
