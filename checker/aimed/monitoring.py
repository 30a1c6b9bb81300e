"""The report and the dashboard."""
import csv
import os
import re
import time

from checker.aimed.bench import MIB, Cluster, expect, mounted, put, running, sh, step, within
from checker.rig import files

PAGES, METRICS = 7380, 7381  # ports


def fetch(path: str = "", flags: str = "", port: int = PAGES) -> str:
    return sh(f"curl -sL --noproxy '*' -b jar -c jar {flags} 'http://127.0.0.1:{port}/{path}'").stdout


def stage_troubles(c: Cluster) -> None:
    for size in (MIB, 4096):
        put("s/f", size=size)
        c.save("s", "shrinks")
    c.ok("credential issue silent --role source --out silent.json")
    with mounted("s/disk"):
        put("s/disk/f")
        c.save("s", "lacks")
    long_ago = time.strftime("%F", time.gmtime(time.time() - 40 * 86400))
    c.ok(f"case open DSR-9 --path {os.path.abspath('s/f')} --received {long_ago}")
    time.sleep(8)
    c.run("backup s --source lacks")


@step()
def monitoring(c: Cluster) -> None:
    stage_troubles(c)
    rows = [set(row) for row in csv.reader(c.run("report --window 6s --csv").stdout.splitlines())]
    for pair in ({"missed", "silent"}, {"incomplete", "lacks"}, {"shrunk", "shrinks"}, {"erasure-overdue", "DSR-9"}):
        expect("M104", any(pair <= row for row in rows), f"the report has {sorted(pair)}", rows)
    files.write("password", "a long enough password")
    c.exits("M105", 2, f"dashboard --listen 0.0.0.0:{PAGES} --password-file password")
    with running(c.argv(f"dashboard --password-file password --window 1h --metrics-listen 127.0.0.1:{METRICS}")):
        within(10, fetch)
        fetch("login", "-d password=wrong")
        pages = "".join(map(fetch, ("", "sources", "source?name=shrinks", "erasures", "backups/locked")))
        closed = "password" in pages and "DSR-9" not in pages and "silent" not in pages
        expect("M105", closed, "no page without the password", pages)
        before = c.ok("list"), c.ok("case list")
        fetch("login", "--data-urlencode password@password")
        shown = within(30, lambda: all(word in fetch() for word in ("Healthy", "shrinks", "silent", "DSR-9")))
        expect("M104", shown, "the dashboard shows them", fetch())
        expect("M105", before == (c.ok("list"), c.ok("case list")), "it changes nothing")
        overdue = within(30, lambda: re.search(r"(?m)^lockvault_report.*overdue.* 1$", fetch("metrics", port=METRICS)))
        expect("M104", overdue, "the metrics have the overdue case")
        c.kill("all")
        expect("M104", within(60, lambda: "Healthy" not in fetch()), "a dead cluster is not shown as healthy")
