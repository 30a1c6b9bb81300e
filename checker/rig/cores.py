"""Records how busy the run's cores are, so that a reader can tell a stall from an overloaded machine."""
import os
import threading

from checker.rig.record import Record, now

NICE, IDLE, WAITING = 1, 3, 4  # columns of /proc/stat


def ticks() -> tuple[int, int]:
    """Idle and total clock ticks of the cores that this process may use. Work at a lower priority counts as idle."""
    cores = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    with open("/proc/stat") as file:
        rows = [[int(n) for n in words[1:9]] for words in map(str.split, file) if words[0] in cores]
    spare = (IDLE, WAITING) if os.nice(0) > 0 else (NICE, IDLE, WAITING)
    return sum(row[column] for row in rows for column in spare), sum(sum(row) for row in rows)


def watch(record: Record, stop: threading.Event) -> None:
    while not stop.is_set():
        began, (idle_before, total_before) = now(), ticks()
        stop.wait(1)
        idle, total = ticks()
        record.note("cores", t0=began, busy=round(1 - (idle - idle_before) / max(total - total_before, 1), 2))
