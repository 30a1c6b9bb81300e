"""Upgrades real processes from a released program, and checks every backup and object at both sites.

    upgrade.py rolling OLD NEW FOLDER     from 0.7.0, node by node, under load
    upgrade.py full-stop OLD NEW FOLDER   from 0.6.0, by the changelog's steps

OLD and NEW are folders with lockvault and lockvault-s3. It needs boto3, and free ports 9000 and 9001.
No client here repeats a request: the first failure ends the trial.
"""
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
import botocore.config

mode, OLD, NEW, work = sys.argv[1], *(Path(p).resolve() for p in sys.argv[2:5])
work.mkdir()
os.chdir(work)
os.environ.update(LOCKVAULT_CONFIG=f"{work}/c/client.json", XDG_CACHE_HOME=f"{work}/cache", XDG_STATE_HOME=f"{work}/state")
SITES = ("east", "west")
began, running, saved, objects, took = time.monotonic(), {}, {}, {}, []


def say(*words):
    print(f"{time.monotonic() - began:4.0f} s", *words, flush=True)


def attempt(release, line):
    return subprocess.run([release / "lockvault", *line.split()], stdin=subprocess.DEVNULL, capture_output=True, text=True)


def run(release, line):
    done = attempt(release, line)
    assert done.returncode == 0, f"{release.name}: {line}: exit {done.returncode}: {done.stderr}"
    return done.stdout


def restart(name, *command):
    if name in running:
        running[name].send_signal(signal.SIGTERM)
        running.pop(name).wait()
    if command:
        running[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=open(f"{name}.log", "a"))


def contents(folder):
    return {p.name: p.read_bytes() for p in Path(folder).iterdir()}


def back_up(release, source, flags=""):
    Path(source).mkdir(exist_ok=True)
    Path(source, str(random.randrange(6))).write_bytes(os.urandom(random.choice([100, 5_000, 50_000, 700_000])))
    start = time.monotonic()
    saved[json.loads(run(release, f"backup {source} --source {source} --json {flags}"))["id"]] = contents(source)
    took.append(time.monotonic() - start)


class Endpoints:
    """Two endpoints behind a balancer, which drains one before it is restarted."""

    def __init__(self):
        key = json.loads(run(OLD, "s3-key issue trial --bucket * --json"))
        once = botocore.config.Config(retries={"total_max_attempts": 1})
        self.clients = [boto3.client("s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{9000 + n}", config=once,
                                     aws_access_key_id=key["access_key"], aws_secret_access_key=key["secret_key"]) for n in (0, 1)]
        self.busy = [threading.Lock(), threading.Lock()]
        self.install(OLD)
        self.clients[0].create_bucket(Bucket="trial", ObjectLockEnabledForBucket=True)

    def install(self, release, flags=("", "")):
        for n in (0, 1):
            with self.busy[n]:
                restart(f"s3-{n}", release / "lockvault-s3", "--listen", f"127.0.0.1:{9000 + n}", *flags[n].split())
                while socket.socket().connect_ex(("127.0.0.1", 9000 + n)):
                    time.sleep(0.1)

    def put(self):
        n, key, body = random.randrange(2), os.urandom(8).hex(), os.urandom(random.choice([100, 50_000, 1_500_000]))
        with self.busy[n]:
            self.clients[n].put_object(Bucket="trial", Key=key, Body=body, ObjectLockLegalHoldStatus="ON")
        objects[key] = body

    def check(self):
        self.install(NEW, [f"--site {site}" for site in SITES])
        for client, (key, body) in itertools.product(self.clients, objects.items()):
            got = client.get_object(Bucket="trial", Key=key)
            assert got["Body"].read() == body and got["ObjectLockLegalHoldStatus"] == "ON", key


class Agent:
    """It is restarted only between its runs."""

    def __init__(self):
        Path("desk").mkdir()
        Path("desk/notes").write_bytes(os.urandom(100_000))
        Path("job.yaml").write_text(f"sources: desk\npaths: [{work}/desk]\nwindow: 03:00-03:10\n")
        run(OLD, "job set desks --file job.yaml")
        run(OLD, "credential issue desk --out desk.json")
        self.busy = threading.Lock()
        self.install(OLD)

    def install(self, release):
        with self.busy:
            restart("agent", release / "lockvault", "agent", "--config", "desk.json")

    def ids(self):
        return {b["id"] for b in json.loads(run(OLD, "list --source desk --json"))}

    def back_up(self):
        with self.busy:
            before, deadline = self.ids(), time.monotonic() + 120
            run(OLD, "job run desk")
            while not (new := self.ids() - before):
                assert time.monotonic() < deadline, "the agent has saved nothing"
                time.sleep(1)
            saved.update(dict.fromkeys(new, contents("desk")))
        time.sleep(2)


def install(release, *nodes):
    for node in nodes:
        run(release, f"dev kill --dir c {node}")
        run(release, f"dev start --dir c {node}")
    run(OLD, "status --wait-healthy 10m")
    say(*nodes, "on", release.name)


def rolling(s3):
    agent, clients, ending = Agent(), [OLD, OLD, OLD], threading.Event()

    def repeat(step):
        while not ending.wait(0.3):
            step()

    steps = [s3.put, agent.back_up] + [lambda n=n: back_up(clients[n], f"ward-{n}") for n in range(3)]
    with ThreadPoolExecutor(len(steps)) as pool:
        load = [pool.submit(repeat, step) for step in steps]
        try:
            nodes = [f"{site}-{n}" for site in SITES for n in range(8)]
            for node in nodes[:-1]:
                install(NEW, node)
            assert attempt(NEW, "upgrade finish").returncode == 1
            install(NEW, nodes[-1])
            time.sleep(10)
            install(OLD, nodes[0])
            time.sleep(10)
            install(NEW, nodes[0])
            clients[1:] = NEW, NEW  # one stays behind
            s3.install(NEW)
            agent.install(NEW)
            time.sleep(10)
            say(run(NEW, "upgrade finish").strip())
            time.sleep(40)
        finally:
            ending.set()
    for worker in load:
        worker.result()
    say(len(agent.ids()), "backups are the agent's")


def full_stop(s3):
    for n in range(12):
        back_up(OLD, f"ward-{n % 3}", "--lock 1d")
        s3.put()
    locked = list(saved)
    run(OLD, "dev down --dir c")
    run(NEW, "dev start --dir c all")
    run(NEW, "status --wait-healthy 10m")
    say(run(NEW, "upgrade finish").strip())
    s3.install(NEW)
    refused = attempt(OLD, "backup ward-0 --source ward-0")
    say("the old client exits", refused.returncode, refused.stderr.strip())
    assert refused.returncode == 1 and "upgrade this client" in refused.stderr
    for n in range(6):
        back_up(NEW, f"ward-{n % 3}")
        s3.put()
    assert all(attempt(NEW, f"erase {backup} --yes").returncode == 3 for backup in locked)


def restores(backup, site):
    folder = f"restored-{site}-{backup}"
    run(NEW, f"restore {backup} {folder} --site {site}")
    assert contents(folder) == saved[backup], folder
    shutil.rmtree(folder)


try:
    run(OLD, "dev up --dir c")
    endpoints = Endpoints()
    {"rolling": rolling, "full-stop": full_stop}[mode](endpoints)
    run(NEW, "gc --wait")
    with ThreadPoolExecutor(4) as checks:
        list(checks.map(lambda pair: restores(*pair), itertools.product(saved, SITES)))
    endpoints.check()
    say(f"{len(saved)} backups and {len(objects)} objects are whole at both sites. The slowest backup took {max(took):.1f} s.")
finally:
    for process in list(running):
        restart(process)
    attempt(NEW, "dev down --dir c")
