"""The kinds of fault by name, and which of them a run deals."""
import argparse
from collections.abc import Callable

from checker.faults import empty_disks, limits, mounts, old_disks, outages, partitions, rebuilds, reshaping, rotations
from checker.faults import upgrades
from checker.faults.fault import Fault

MODULES = (empty_disks, limits, mounts, old_disks, outages, partitions, rebuilds, reshaping, rotations, upgrades)

# Each leaves a cell short of two nodes at most, so no client may see an error.
MILD = """kill_one kill_two kill_leader kill_entry pause_leader pause_gateways stutter skew empty_two roll_back_node
    rot_node replace_node add_and_remove_node slow_starved slow_freezing""".split()
SEVERE = """kill_cell kill_site pause_site kill_all cut cut_for_long cut_one_way flap kill_leaders kill_site_and_two
    add_cell
    empty_four empty_cell empty_site empty_in_turn empty_twice empty_site_and_two empty_cell_and_wait
    roll_back_five roll_back_cell roll_back_site roll_back_in_turn roll_back_mixed roll_back_machines
    roll_back_behind_gateway roll_back_to_catch_up replace_cell replace_site
    rebuild_then_cut rebuild_then_kill rebuild_then_lose_other""".split()
DISKS = """roll_back_beside_running roll_back_beside_paused roll_back_beside_late roll_back_the_majority
    roll_back_and_forward roll_back_both_in_turn roll_back_both_and_forward roll_back_alone
    empty_for_a_while empty_twins_for_a_while empty_three_and_wait empty_key_dirs""".split()
STORMS = """storm_of_starts storm_of_pauses roll_back_storm roll_back_to_a_cut roll_back_to_and_fro
    empty_under_skew""".split()
LIMITS = "limit_writes_two limit_writes_many limit_files_two limit_files_many".split()
STOPS = "terminate_in_turn terminate_many".split()
LONG = "long_cut long_pause".split()
MOUNTS = """up_to_headroom fill_two fill_many fill_many_and_restart
    mount_missing_two mount_missing_many mount_empty_disks""".split()
NETWORK_MILD = """net_one_node net_one_link net_two_from_twin net_leader_from_twin net_node_from_clients
    net_full_link""".split()
NETWORK = """net_cell_from_cell_0 net_cell_from_site net_cell_alone net_split_cell net_cell_from_twin net_one_way
    net_lossy net_large_packets net_site_from_clients net_random""".split()
NETWORK_AND_KILLS = "net_split_and_kill net_cell_0_and_kill".split()
# These may strike beside another fault. None of them touches a disk.
SIDE = """kill_one kill_two kill_leader kill_entry pause_leader pause_gateways pause_gateways stutter skew
    cut cut_one_way flap flap kill_leaders kill_cell kill_site""".split()


def kind(name: str) -> Callable[[Fault], None]:
    function: Callable[[Fault], None] = next(getattr(module, name) for module in MODULES if hasattr(module, name))
    return function


def needs_image(name: str) -> bool:
    return name.startswith(("roll_back", "rebuild")) and name not in ("roll_back_to_catch_up", "roll_back_alone")


def touches_disks(name: str) -> bool:
    return name.startswith(("empty", "roll_back", "replace", "rebuild", "rot"))


def side_faults(args: argparse.Namespace) -> list[str]:
    return SIDE + (NETWORK_MILD + NETWORK if args.network else [])


def chosen(args: argparse.Namespace) -> list[str]:
    """A part of --only that is the whole name of a fault means that fault alone."""
    mild = MILD + (NETWORK_MILD if args.network else [])
    groups = {
        "mild": [name for name in mild if not (args.mounts and touches_disks(name))],
        "disks": DISKS,
        "storms": STORMS,
        "long": LONG,
    }
    names = mild + SEVERE + DISKS + STORMS + STOPS
    if args.mounts:  # a mount point cannot be removed or renamed
        names = [name for name in names if not touches_disks(name)] + MOUNTS
    # Under --network the nodes have other groups than the checker, which therefore may not set their limits.
    names += NETWORK + NETWORK_AND_KILLS if args.network else LIMITS
    found = []
    for part in args.only.split(","):
        matches = groups.get(part) or ([part] if part in names else [name for name in names if part in name])
        if not matches:
            raise SystemExit(f"--only: no fault has {part!r} in its name; some need --network or --mounts")
        found += matches
    return list(dict.fromkeys(found))
