"""The command line of the checker."""
import argparse


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m checker",
        description="Loads a cluster of $LOCKVAULT_BIN, deals faults, and judges the record. Exits 1 on a violation.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument_group("the run").add_argument
    add("--seed", type=int, default=1, help="fixes the choices, but not how they interleave")
    add("--seconds", type=int, default=120, help="how long faults are dealt")
    add("--cluster-in", metavar="FOLDER", help="where the nodes' data goes, such as /dev/shm, instead of $TMPDIR")
    add("--keep", action="store_true", help="keep the record and the logs of a run that passes too")

    add = parser.add_argument_group("the cluster").add_argument
    add("--nodes", type=int, default=16, help="as for dev up")
    add("--catalog-cells", type=int, default=0, help="as for dev up")
    add("--chunk-size", default="64KiB", help="as for dev up")
    add("--wan-rtt", default="10ms", help="as for dev up")
    add("--cleanup-interval", default="2s", help="as for dev up")
    add("--usual-upkeep", action="store_true", help="leave out dev up's --eager-upkeep, so small refsets stay whole")
    add("--key-dir", action="store_true", help="keep the keys outside the data folders, so that they outlive a disk")

    add = parser.add_argument_group("the faults").add_argument
    add("--only", default="", help="mild, disks, storms, long, or comma-separated parts of the names of faults")
    add("--overlap", type=int, default=0, help="up to this many other faults strike beside each")
    add("--prove", type=float, default=0.4, help="how often a site that has just been repaired must stand alone")
    add("--just-saved", type=float, default=0.25, help="how often a site must do so at the first backup after a fault")
    add("--network", action="store_true", help="also lose packets inside a site; needs root, nft and unshare -n")
    add("--mounts", action="store_true", help="give each node a tmpfs, for --only fill_ or mount_; needs unshare -m")
    add("--upgrade-to", metavar="PROGRAM", help="make every third fault a part of an upgrade to this next release")
    add("--rotate", action="store_true", help="make every third fault a change of the master secret")

    add = parser.add_argument_group("the clients").add_argument
    add("--pace", type=float, default=1, help="multiplies the clients' pauses")
    add("--officers", type=int, default=3, help="clients that lock, hold, erase and redact")
    add("--tree", type=int, default=1500, help="files in each large tree")
    add("--bulk", type=int, default=64, help="MiB that are saved first and stay, so that catching up takes a while")
    add("--without", default="", help="clients to leave out, by the comma-separated names of their functions")
    add("--routine-cleanup", action="store_true", help="never run gc during the load")
    add("--no-removals", action="store_true", help="nothing is erased or expires")

    add = parser.add_argument_group("the verdict").add_argument
    add("--judge", metavar="RECORD", help="judge an earlier record, and run nothing")
    add("--show", type=int, default=4, help="how many violations of each kind to print")
    add("--known", default="", help="comma-separated kinds that show a known issue; they are printed, but pass")
    add("--stall-limit", type=float, default=2, help="seconds that a fault may add to a small backup")
    return parser.parse_args()
