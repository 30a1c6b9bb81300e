"""What may befall a client while its command runs. Each function returns options for Run.call."""
import random
import signal
import subprocess
import time
from typing import Any, TypeAlias

Process: TypeAlias = "subprocess.Popen[bytes]"


def strike(after: float, how: signal.Signals) -> dict[str, Any]:
    def during(process: Process) -> None:
        time.sleep(after)
        process.send_signal(how)

    return dict(during=during, struck=how.name)


def freeze(after: float, length: float) -> dict[str, Any]:
    def during(process: Process) -> None:
        time.sleep(after)
        process.send_signal(signal.SIGSTOP)
        if process.poll() is None:
            time.sleep(length)
        process.send_signal(signal.SIGCONT)

    return dict(during=during, struck="SIGSTOP")


def mishap(rng: random.Random, chance: float, within: float = 0.2) -> dict[str, Any]:
    """Perhaps kills or interrupts a client, or freezes it for longer or shorter than locks and uploads last."""
    if rng.random() >= chance:
        return {}
    if rng.random() < 0.5:
        return freeze(rng.random() * within, rng.choice((1, 3, 8, 16)))
    return strike(rng.random() * within, rng.choice((signal.SIGKILL, signal.SIGINT)))
