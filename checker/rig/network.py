"""Loses or queues packets between chosen nodes. It needs root, nft, and a network namespace of its own.

Each node runs under a group whose number is its port, and each connection is marked with the group that dialled it.
"""
import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Iterator

from checker.rig.cluster import Node

CLIENTS = Node("clients", site="", cell=-1, port=1, data_dir="")  # stands for all clients
NODE_PORTS = range(12000, 32000)


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def set_up() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("--network needs a network namespace of its own: see checker/README.md")
    groups = ", ".join(f"{port} : {port}" for port in NODE_PORTS)
    nft(
        f"""table ip cuts {{
        map dialler {{ typeof meta skgid : ct mark; elements = {{ {os.getgid()} : {CLIENTS.port}, {groups} }}; }}
        chain dialled {{
            type filter hook output priority 0; tcp flags syn / syn,ack ct mark set meta skgid map @dialler;
        }}
        chain rules {{ type filter hook input priority 0; }}
    }}"""
    )


def has_own_group(node: Node, pid: int) -> bool:
    try:
        return os.stat(f"/proc/{pid}").st_gid == node.port
    except FileNotFoundError:
        return True


def drop(senders: list[Node], receivers: list[Node], match: str = "") -> None:
    """Drops what the senders send to the receivers, whichever side dialled. match narrows that, in nft's words."""
    if not senders or not receivers:
        return
    source, target = ports(senders), ports(receivers)
    nft(
        f"add rule ip cuts rules ct mark {source} tcp dport {target} {match} counter drop\n"
        f"add rule ip cuts rules ct mark {target} tcp sport {source} {match} counter drop\n"
    )


def ports(nodes: list[Node]) -> str:
    return "{" + ",".join(str(node.port) for node in nodes) + "}"


def command(words: str) -> str:
    return subprocess.check_output(words.split(), text=True)


@contextlib.contextmanager
def narrowed(sides: tuple[list[Node], list[Node]], kbit: int, buffer_ms: int) -> Iterator[list[int]]:
    """Passes all that each side sends to the other through a router's queue, which loses only what overflows it.

    It needs tc and the kernel's ifb. The list then has the bytes that each queue has carried.
    """
    carried: list[int] = []
    rules = "add chain ip cuts routed { type filter hook output priority 1; }\n"
    command("ip link set lo mtu 1500 gso_max_segs 1")
    command("tc qdisc add dev lo ingress")
    for way, (source, target) in enumerate((sides, sides[::-1]), start=1):
        command(f"ip link add router{way} up type ifb")
        command(f"tc qdisc add dev router{way} root tbf rate {kbit}kbit burst 10000 limit {kbit * buffer_ms // 8}")
        command(
            f"tc filter add dev lo ingress protocol ip u32 match ip dsfield {way << 5:#x} 0xfc"
            f" action mirred egress redirect dev router{way}"
        )
        rules += (
            f"add rule ip cuts routed ct mark {ports(source)} tcp dport {ports(target)} ip dscp set cs{way}\n"
            f"add rule ip cuts routed ct mark {ports(target)} tcp sport {ports(source)} ip dscp set cs{way}\n"
        )
    nft(rules)
    try:
        yield carried
    finally:
        nft("flush chain ip cuts routed\ndelete chain ip cuts routed")
        command("tc qdisc del dev lo ingress")
        for way in (1, 2):
            carried.append(json.loads(command(f"tc -s -j qdisc show dev router{way}"))[0]["bytes"])
            command(f"ip link del router{way}")
        command("ip link set lo mtu 65536 gso_max_segs 65535")


def mend() -> int:
    """Ends all cuts, and returns how many packets they lost."""
    words = command("nft list chain ip cuts rules").split()
    nft("flush chain ip cuts rules")
    return sum(int(words[i + 1]) for i, word in enumerate(words) if word == "packets")
