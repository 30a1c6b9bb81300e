"""Runs jobs side by side."""
import threading
from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

T = TypeVar("T")


def together(jobs: Iterable[Callable[[], object]]) -> None:
    """Starts all jobs at once, waits for them, and raises the first exception that any of them raised."""
    failures: list[Exception] = []

    def guard(job: Callable[[], object]) -> None:
        try:
            job()
        except Exception as error:
            failures.append(error)

    threads = [threading.Thread(target=guard, args=(job,), daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if failures:
        raise failures[0]


def for_each(items: Iterable[T], job: Callable[[T], object]) -> None:
    together(partial(job, item) for item in items)
