"""Runs the recorded check: python3 -m checker --help."""
import argparse
import glob
import os
import shutil
import signal
import sys
import tempfile

from checker import last_look, load
from checker.judge.verdict import report
from checker.rig import options
from checker.rig.run import Run

CRASH_SIGNS = ("panic:", "fatal error:", "WARNING: DATA RACE")


def keep_logs(run: Run) -> None:
    os.makedirs(f"{run.work}/logs")
    for path in glob.glob(f"{run.cluster.dir}/nodes/*/log"):
        node = path.split("/")[-2]
        shutil.copy(path, f"{run.work}/logs/{node}")
        with open(path, errors="replace") as log:
            crashes = [line for line in log if line.startswith(CRASH_SIGNS)]
        if crashes:
            run.record.note("panic", node=node, err=crashes[0])


def keep_only_evidence(work: str) -> None:
    for entry in os.scandir(work):
        if entry.name in ("record.jsonl", "logs") or entry.name.startswith("crash-"):
            continue
        if entry.is_dir():
            shutil.rmtree(entry.path, ignore_errors=True)
        else:
            os.remove(entry.path)


def make_record(args: argparse.Namespace, work: str) -> None:
    home = tempfile.mkdtemp(prefix=f"check-{args.seed}-nodes-", dir=args.cluster_in)
    run = Run(args, work, f"{home}/cluster")
    try:
        if load.under_faults(run):
            last_look.take(run)
        else:
            run.ask("stuck", "status")
    except Exception:
        run.record.note_exception()
    finally:
        run.stop.set()
        run.cluster.dev("down")
        keep_logs(run)
        run.record.close()
        shutil.rmtree(home, ignore_errors=True)
        keep_only_evidence(work)


def main() -> int:
    args = options.parse()
    if args.judge:
        return int(report(args.judge, args) > 0)
    if not os.path.isabs(os.environ.get("LOCKVAULT_BIN", "")):
        sys.exit("set LOCKVAULT_BIN to the absolute path of the lockvault program")
    work = tempfile.mkdtemp(prefix=f"check-{args.seed}-")
    print(f"the record and the nodes' logs are kept in {work} if there is a violation", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    make_record(args, work)
    violations = report(f"{work}/record.jsonl", args)
    if not violations and not args.keep:
        shutil.rmtree(work)
    return int(violations > 0)


if __name__ == "__main__":
    sys.exit(main())
