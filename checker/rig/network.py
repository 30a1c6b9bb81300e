"""Loses packets between chosen nodes. It needs root, nft, and a network namespace of its own.

Each node runs under a group whose number is its port, and each connection is marked with the group that dialled it.
"""
import os
import socket
import subprocess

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
    source, target = ("{" + ",".join(str(node.port) for node in side) + "}" for side in (senders, receivers))
    nft(
        f"add rule ip cuts rules ct mark {source} tcp dport {target} {match} counter drop\n"
        f"add rule ip cuts rules ct mark {target} tcp sport {source} {match} counter drop\n"
    )


def mend() -> int:
    """Ends all cuts, and returns how many packets they lost."""
    words = subprocess.check_output("nft list chain ip cuts rules".split(), text=True).split()
    nft("flush chain ip cuts rules")
    return sum(int(words[i + 1]) for i, word in enumerate(words) if word == "packets")
