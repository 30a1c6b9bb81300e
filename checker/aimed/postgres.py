"""PostgreSQL recovers to a moment from its base backup and its WAL, and no failure of the store cuts that short."""
import glob
import os
import subprocess
import time
from collections.abc import Callable

from checker.aimed.bench import Cluster, expect, must, step, within
from checker.rig import files

ARCHIVE = "case %f in *.backup) exit 0;; esac; lockvault backup --source wal --keep 37d --stdin-name %f < %p"
FETCH = "lockvault cat latest %f --by-name --source wal > %p || exit $(($? == 4 ? 1 : 255))"
BASE_BACKUP = "pg_basebackup --pgdata - --format tar --wal-method fetch --checkpoint fast"


class Database:
    def __init__(self, c: Cluster) -> None:
        self.home = os.path.abspath("pg")
        must("mkdir pg", f"cp {c.binary} pg/lockvault", f"cp {c.config} pg/c.json", "chown -R postgres pg")
        self.run("initdb -D d", check=True)
        self.configure(listen_addresses="", unix_socket_directories=self.home)
        self.configure(archive_mode="on", archive_command=ARCHIVE)

    def run(self, script: str, check: bool = False) -> str:
        path = f"{self.home}:{glob.glob('/usr/lib/postgresql/*/bin')[0]}:/usr/bin:/bin"
        env = {"PATH": path, "HOME": self.home, "PGHOST": self.home, "LOCKVAULT_CONFIG": f"{self.home}/c.json"}
        done = subprocess.run(["bash", "-ec", script], user="postgres", cwd=self.home, env=env, capture_output=True)
        assert done.returncode == 0 or not check, done
        return done.stdout.decode().strip()

    def configure(self, **settings: str) -> None:
        with open(f"{self.home}/d/postgresql.conf", "a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def sql(self, query: str) -> str:
        return self.run(f'psql -Atc "{query}" postgres')

    def add_row(self) -> str:
        """Returns a moment just after it, once its WAL is archived."""
        self.sql("insert into t values (1)")
        moment, segment = self.sql("select now()"), self.sql("select pg_walfile_name(pg_switch_wal())")
        assert within(60, lambda: self.sql("select last_archived_wal from pg_stat_archiver") >= segment)
        return moment

    def rows_at(self, moment: str, meanwhile: Callable[[], object] = lambda: None) -> int | None:
        """Recovers to a moment. Returns None if the server does not go live."""
        self.run("pg_ctl -D d -m immediate stop")
        self.run(f"rm -r d; mkdir -m 700 d; lockvault cat latest base.tar --source db --at '{moment}' | tar -x -C d")
        self.run("touch d/recovery.signal")
        self.configure(recovery_target_time=moment, recovery_target_action="promote")
        self.configure(recovery_target_timeline="current", restore_command=FETCH)
        meanwhile()
        self.run("pg_ctl -D d -l log -W start")
        live = within(30, lambda: self.sql("select pg_is_in_recovery()") == "f")
        return int(self.sql("select count(*) from t")) if live else None


@step()
def postgres(c: Cluster) -> None:
    db = Database(c)
    try:
        db.run("pg_ctl -D d -l log start; psql -c 'create table t (n int)' postgres", check=True)
        db.run(f"lockvault backup --source db --stdin-name base.tar -- {BASE_BACKUP}", check=True)
        time.sleep(1.5)
        first = db.add_row()
        c.dev("pause", "east")
        must("mkdir image", f"cp -a {c.dir}/nodes/east-* image")
        c.dev("resume", "east")
        _, third, _ = (db.add_row() for _ in range(3))
        rows = db.rows_at(first), db.rows_at(third)
        expect("M110", rows == (1, 3), "two recoveries reach their moments", files.read("pg/log"))
        expect("M110", db.rows_at(third, lambda: c.kill("all")) is None, "a dead store stops the recovery")
        must("cd image", f"for n in *; do rm -r {c.dir}/nodes/$n/data; cp -a $n/data {c.dir}/nodes/$n; done")
        c.dev("start", "all")
        c.dev("cut")
        time.sleep(5)
        expect("M110", db.rows_at(third) == 3, "a site on old disks does not cut it short", files.read("pg/log"))
    finally:
        db.run("pg_ctl -D d -m immediate stop")
