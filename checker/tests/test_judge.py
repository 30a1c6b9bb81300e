"""Each test writes a short record with one broken promise, or with its lawful twin, and looks at the verdict."""
import unittest

from checker.judge.verdict import judge

ID = "a" * 32
FILES = {"serial": ["digest", 1]}


def request(op, t0, rc=0, took=0.1, **facts):
    return {"op": op, "t0": t0, "t1": t0 + took, "rc": rc, "err": "", "who": "dev", "site": None, "argv": [op], **facts}


def backup(t0, rc=0, **facts):
    facts = {"keep": None, "lock": None, "out": {"id": ID, "logical_bytes": 1}, **facts}
    return request("backup", t0, rc, source="s", serial=1, files=FILES, optional=[], **facts)


def listing(t0, has=True, holds=(), lock=None):
    return request("list", t0, rows=[[ID, "s", "committed", 1, lock, list(holds), False, "2027"]] * has)


def restore(t0, rc=0, **facts):
    return request("restore", t0, rc, **{"id": ID, "files": {"serial": "digest"} if rc == 0 else {}, **facts})


def fault(name, t0, t1, spared=("east", "west"), **facts):
    return {
        "op": "fault",
        "name": name,
        "t0": t0,
        "t1": t1,
        "count": 1,
        "mild": len(spared) == 2,
        "spared": spared,
        **facts,
    }


def east_fails(**in_cell_0):
    return fault("east", 2, 4, spared=["west"], cell_0={"east": in_cell_0})


def small_backup(t0, took=0.1):
    return request("save", t0, took=took, out={"id": str(t0), "logical_bytes": 1})


def kinds(*events):
    calm = [small_backup(-t) for t in range(10, 40)]
    later = fault("last", 1000, 1001)  # errors after the last fault of an unfinished run are not judged
    begin = {"op": "begin", "t0": -50, "t1": -50, "wall": -50}
    return set(judge([begin, *calm, later, *events], stall_limit=2).violations)


class Lives(unittest.TestCase):
    def test_a_lawful_life_passes(self):
        life = backup(0), listing(1), restore(2), request("erase", 3, id=ID), listing(4, has=False), restore(5, 4)
        self.assertEqual(kinds(*life), set())

    def test_a_saved_backup_stays_for_its_keep(self):
        self.assertEqual(kinds(backup(0, keep=9), listing(5, has=False)), {"saved-backup-missing"})
        self.assertEqual(kinds(backup(0, keep=4), listing(5, has=False)), set())

    def test_a_gap_in_the_listings(self):
        self.assertEqual(kinds(backup(0), listing(1, has=False), listing(2)), {"listing-lacks-saved-backup"})

    def test_a_failed_backup_is_never_listed_but_an_unknown_one_may_be(self):
        self.assertIn("failed-backup-listed", kinds(backup(0, 5), listing(1)))
        self.assertEqual(kinds(fault("cut", 0, 1, spared=()), backup(0, 6, err=ID), listing(1)), set())

    def test_a_lock_holds_for_its_length(self):
        self.assertEqual(kinds(backup(0, lock=9), request("erase", 5, id=ID)), {"lock-broken"})
        self.assertEqual(kinds(backup(0, lock=4), request("erase", 5, id=ID)), set())

    def test_a_lock_date_never_goes_back(self):
        found = kinds(backup(0, lock=9), listing(1, lock="2030"), listing(2, lock="2029"))
        self.assertEqual(found, {"lock-date-went-back", "lock-date-fell"})

    def test_a_hold_stands_until_its_release(self):
        held = backup(0), request("hold", 1, id=ID, name="h")
        self.assertEqual(kinds(*held, request("erase", 3, id=ID)), {"hold-broken"})
        self.assertEqual(kinds(*held, listing(3)), {"hold-forgotten"})
        release = request("release", 2, id=ID, name="h")
        self.assertEqual(kinds(*held, release, listing(3, holds="h")), {"released-hold-listed"})
        self.assertEqual(kinds(*held, release, request("erase", 3, id=ID)), set())

    def test_erased_means_gone(self):
        erased = backup(0), request("erase", 1, id=ID)
        self.assertEqual(kinds(*erased, restore(2)), {"erased-data-restored"})
        self.assertEqual(kinds(*erased, listing(2)), {"erased-backup-listed"})

    def test_reads_through_a_mount(self):
        def view(t0, rc=0, right=True):
            return request("view", t0, rc, id=ID, argv=["mount"], right=right)

        erased = backup(0), request("erase", 2, id=ID)
        self.assertEqual(kinds(*erased, view(1), view(3, 4)), set())
        self.assertEqual(kinds(*erased, view(3)), {"erased-data-read-by-mount"})
        self.assertEqual(kinds(*erased, view(1, right=False)), {"wrong-bytes"})
        self.assertEqual(kinds(*erased, view(1, 4)), {"saved-backup-missing"})
        self.assertEqual(kinds(*erased, view(1, 5)), {"needless-error"})

    def test_wrong_bytes(self):
        self.assertEqual(kinds(backup(0), restore(1, files={"serial": "other"})), {"wrong-bytes", "files-missing"})

    def test_a_lone_site_restores_what_it_lists(self):
        lone = backup(0), fault("empty", 5, 9, spared=())
        self.assertEqual(kinds(*lone, restore(7, 5, since=6, listed=True)), {"listed-before-copied"})
        self.assertEqual(kinds(*lone, restore(7, 5, since=6, listed=False)), set())


class Errors(unittest.TestCase):
    def test_the_checkers_own_step_excuses_only_its_own_time(self):
        faults = fault("kill_one", 0, 20), fault("just_saved", 10, 20, spared=["east"])
        self.assertEqual(kinds(*faults, request("save", 5, 5)), {"needless-error"})
        self.assertEqual(kinds(*faults, request("save", 15, 5)), set())
        self.assertEqual(kinds(*faults, request("use", 15, 5)), {"read-refused-by-whole-site"})

    def test_a_clash_of_policies_needs_a_rival(self):
        clash = request("policy-reg", 5, 1, err="the policies have changed meanwhile")
        self.assertEqual(kinds(clash, request("policy-reg", 4)), {"needless-policy-clash"})
        self.assertEqual(kinds(clash, request("policy-reg", 4, took=1.05)), set())

    def test_a_recovery_credential_ends_with_its_sites_life(self):
        issue = {"t0": 0, "t1": 1, "sites": ["east"]}
        down = {"op": "down", "since": 2, "t0": 2, "t1": 3, "nodes": [], "new_life": ["east"]}
        restart = east_fails(restarted=8, out=8), down
        self.assertEqual(kinds(request("use", 9, 8, issue=issue)), {"recovery-credential-ended-early"})
        self.assertEqual(kinds(*restart, request("use", 9, 8, issue=issue)), set())
        self.assertEqual(kinds(*restart, request("use", 9, issue=issue)), {"credential-outlives-restart"})

    def test_a_lone_site_asks_for_an_approval_and_honours_it(self):
        cut = {"op": "cut", "t0": 0, "t1": 20}
        unapproved = request("recovery-issue", 5, site="east", unapproved=True)
        self.assertEqual(kinds(cut, unapproved), {"acted-without-approval"})
        by_both = request("recovery-issue", 5, 8, site="east", refusable=True, err="lockvault approval grant 1f")
        self.assertEqual(kinds(cut, by_both), {"refused-by-lone-site"})
        for op in "lone-grant", "recovery-issue":
            for rc, found in (0, set()), (8, {"refused-by-lone-site"}):
                self.assertEqual(kinds(cut, request(op, 5, rc, site="east", asked_alone=4, refusable=True)), found)

    def test_only_restarts_in_cell_0_excuse_a_refused_credential(self):
        refused = request("use", 9, 8, issue={"t0": 0, "t1": 1, "sites": ["east"]})
        for restarted, out in (0, 0), (0, 8), (1, 8), (3, 3):
            found = kinds(east_fails(restarted=restarted, out=out), refused)
            self.assertEqual(found, {"recovery-credential-ended-early"})
        self.assertEqual(kinds(east_fails(restarted=2, out=4), refused), set())

    def test_a_token_outlasts_the_restart_of_one_site(self):
        refused = request("enrol", 9, 8, issue={"t0": 0, "t1": 1, "sites": ["east", "west"]})
        self.assertEqual(kinds(east_fails(restarted=8, out=8), refused), {"unspent-token-refused"})

    def test_a_read_in_doubt_is_the_known_limit_only_if_the_backup_goes(self):
        doubt = fault("cut", 4, 8, spared=()), restore(6, 5, err=f"this site has removed backup {ID}")
        due = backup(0, keep=3)
        self.assertEqual(kinds(due, *doubt), {"read-refused-in-doubt"})
        self.assertEqual(kinds(due, *doubt, listing(9)), {"live-backup-refused-in-doubt"})
        self.assertEqual(kinds(backup(0, keep=3, lock=9), *doubt), {"guarded-backup-in-doubt"})
        self.assertEqual(kinds(due, request("hold", 1, id=ID, name="h"), *doubt), {"guarded-backup-in-doubt"})
        lock = request("lock", 1, id=ID, length=9, out={"locked_until": "2030"})
        self.assertEqual(kinds(due, lock, *doubt), {"guarded-backup-in-doubt"})


def once(t0, id, content, rc=0, keep=9):
    facts = {"source": "s", "name": "w", "content": content, "keep": keep, "lock": 0, "request": str(t0)}
    return request("once", t0, rc, out={"id": id, "already_saved": False}, **facts)


class Once(unittest.TestCase):
    def test_a_name_has_one_backup_until_it_may_expire(self):
        self.assertEqual(kinds(once(0, "x", "A"), once(0.01, "y", "A")), {"once-saved-twice"})
        self.assertEqual(kinds(once(0, "x", "A"), once(10, "y", "B")), set())

    def test_other_bytes_are_refused_and_the_same_are_not(self):
        self.assertEqual(kinds(once(0, "x", "A"), once(1, "x", "B")), {"once-accepted-other-bytes"})
        self.assertEqual(kinds(once(0, "x", "A"), once(1, None, "B", rc=3)), set())
        self.assertEqual(kinds(once(0, "x", "A"), once(1, None, "A", rc=3)), {"once-refused-without-rival"})

    def test_a_repeat_extends_the_keep(self):
        empty = request("use", 12, once="list", source="s", out=[])
        self.assertEqual(kinds(once(0, "x", "A"), empty), set())
        self.assertEqual(kinds(once(0, "x", "A"), once(5, "x", "A"), empty), {"saved-backup-missing"})


def log(t0, content="A", rc=0, lock=0):
    facts = {"source": "s", "name": "w", "content": content, "lock": lock, "site": "east", "argv": ["--park"]}
    return request("log", t0, rc, out={"id": ID, "already_saved": False}, **facts)


def about_log(op, verb, t0, rc=0, **facts):
    return request(op, t0, rc, log=verb, source="s", name="w", **facts)


class Logs(unittest.TestCase):
    def parked(self):
        return fault("cut", 0, 5, spared=()), log(1, rc=9), request("heal", 5)

    def test_a_parked_name_outlasts_the_policy(self):
        self.assertEqual(kinds(*self.parked(), about_log("use", "cat", 20, out="A")), set())
        self.assertEqual(kinds(*self.parked(), about_log("use", "cat", 20, 4, out="")), {"once-read-wrongly"})

    def test_a_parked_name_takes_no_other_bytes(self):
        self.assertEqual(kinds(*self.parked(), log(2, "B", 3)), set())
        self.assertEqual(kinds(*self.parked(), log(2, "B", 9)), {"once-accepted-other-bytes"})

    def test_a_parked_log_was_sent(self):
        def shown(id):
            return request("parked", 3, site="east", out=[[id, "solo-s", "parked", 1, None, [], True, "2027"]])

        cut, sent, unsure = fault("cut", 0, 5, spared=()), log(1, rc=9), log(2, rc=6)
        sent["source"] = unsure["source"] = "solo-s"
        self.assertNotIn("phantom", kinds(cut, sent, shown(ID)))
        self.assertIn("phantom", kinds(cut, sent, shown("b" * 32)))
        self.assertIn("phantom", kinds(cut, sent, {**unsure, "rc": 3}, shown("b" * 32)))
        self.assertNotIn("phantom", kinds(cut, sent, unsure, shown("b" * 32)))

    def test_a_repeat_locks(self):
        self.assertEqual(kinds(log(0), log(1, lock=9), about_log("change", "erase", 5, id=ID)), {"lock-broken"})
        self.assertEqual(kinds(log(0), log(1, lock=9), about_log("change", "erase", 11, id=ID)), set())


class Pauses(unittest.TestCase):
    def test_expiry_waits_for_as_long_as_the_cut_lasted(self):
        cut = backup(0, keep=9), {"op": "cut", "t0": 5, "t1": 35}
        self.assertEqual(kinds(*cut, listing(40, has=False)), {"expired-too-soon-after-cut"})
        self.assertEqual(kinds(*cut, listing(40), listing(66, has=False)), set())


class Stalls(unittest.TestCase):
    def test_each_cause_has_its_kind(self):
        self.assertEqual(kinds(small_backup(1, 3)), {"stall-without-fault"})
        self.assertEqual(kinds(fault("kill_leader", 0, 9), small_backup(1, 3)), {"stall-on-node-failure"})
        self.assertEqual(kinds(fault("net_one_link", 0, 9), small_backup(1, 3)), {"stall-on-broken-link"})
        refill = fault("empty_site", 0, 20, spared=["east"], forgets=True, mended=2)
        self.assertEqual(kinds(refill, small_backup(3), small_backup(5, 3)), {"stall-in-refill"})

    def test_a_short_wait_passes_and_so_does_a_wait_for_a_site(self):
        self.assertEqual(kinds(fault("kill_leader", 0, 9), small_backup(1, 2)), set())
        self.assertEqual(kinds(fault("kill_site", 0, 9, spared=["east"]), small_backup(1, 8)), set())


class OneSite(unittest.TestCase):
    CUT = fault("cut", 1, 22, mild=False), {"op": "cut", "t0": 1, "t1": 20}, request("heal", 21)
    EAST_EMPTIED = fault("empty_site", 10, 22, spared=["west"], forgets=True, lost_disks=["east"])

    def parked(self, t0=2, rc=9, **facts):
        return backup(t0, rc, site="east", argv=["backup", "--park"], **facts)

    def test_a_parked_backup_is_listed_once_the_cut_has_ended(self):
        self.assertEqual(kinds(*self.CUT, self.parked(), listing(5, has=False), listing(25)), set())
        self.assertEqual(kinds(*self.CUT, self.parked(), listing(5)), {"parked-backup-listed"})
        self.assertEqual(kinds(*self.CUT, self.parked(), listing(25, has=False)), {"saved-backup-missing"})
        self.assertEqual(kinds(*self.CUT, self.EAST_EMPTIED, self.parked(), listing(25, has=False)), set())

    def test_its_site_has_it_meanwhile(self):
        def pair(ids):
            return {**listing(5, has=False), "site": "east", "parked": {"t0": 4, "ids": ids}}

        self.assertEqual(kinds(*self.CUT, self.parked(), pair([ID])), set())
        self.assertEqual(kinds(*self.CUT, self.parked(), pair([])), {"parked-backup-missing"})

    def damage(self):
        rows = [[ID, "s", "parked", 1, None, [], True, "2027"]]
        return *self.CUT, self.parked(), request("parked", 15, site="east", out=rows)

    def check(self, rc=1, site="east", id=ID, count=1):
        sites = [{"name": site, "damaged_backups": count, "damage": [{"id": id}]}]
        return request("inspect", 15, rc, out={"sites": sites})

    def test_it_is_damaged_only_if_its_site_has_lost_disks(self):
        self.assertEqual(kinds(*self.damage(), self.check()), {"listed-as-damaged"})
        self.assertEqual(kinds(*self.damage(), self.EAST_EMPTIED, self.check()), set())

    def test_its_damage_excuses_no_other_complaint(self):
        def verdict(event):
            return kinds(*self.damage(), self.EAST_EMPTIED, event)

        def status(*lost):
            return request("verdict", 15, out={"verdict": "data-lost", "lost": lost})

        for check in self.check(rc=4), self.check(site="west"), self.check(id="b" * 32), self.check(count=2):
            self.assertEqual(verdict(check), {"check-cried-wolf"})
        self.assertEqual(verdict(status(1, 0)), set())
        self.assertEqual(verdict(status(1, 1)), {"status-cried-wolf"})

    def test_a_restore_finds_it_damaged_only_after_that_loss(self):
        def verdict(t0, *events):
            return kinds(*self.CUT, *events, restore(t0, 1, err="it is damaged"))

        self.assertEqual(verdict(15, self.parked(), self.EAST_EMPTIED), set())
        self.assertIn("restore-called-damaged", verdict(15, self.parked()))
        self.assertIn("restore-called-damaged", verdict(5, self.parked(), self.EAST_EMPTIED))
        self.assertIn("restore-called-damaged", verdict(15, backup(0), self.EAST_EMPTIED))
        self.assertIn("restore-called-damaged", verdict(23, self.parked(), self.EAST_EMPTIED, listing(21)))

    def test_only_a_date_from_a_fast_clock_is_corrected(self):
        def verdict(parked, *committed):
            def rows(state, date):
                return [[ID, "s", state, 1, None, [], False, f"1970-01-01T00:{date}.000Z"]]

            later = [request("list", 25 + n, rows=rows("committed", date)) for n, date in enumerate(committed)]
            return kinds(*self.CUT, self.parked(), request("parked", 5, out=rows("parked", parked)), *later)

        self.assertEqual(verdict("10:02", "00:02"), set())
        self.assertEqual(verdict("00:02", "00:01"), {"date-changed"})
        self.assertEqual(verdict("10:02", "09:00"), {"date-changed"})
        self.assertIn("date-changed", verdict("10:02", "00:02", "00:01"))

    def test_its_lock_counts_from_the_commit(self):
        self.assertEqual(kinds(*self.CUT, self.parked(lock=8), request("erase", 25, id=ID)), {"lock-broken"})
        self.assertEqual(kinds(*self.CUT, self.parked(lock=8), request("erase", 29, id=ID)), set())

    def test_a_site_parks_at_once_and_only_if_it_must(self):
        self.assertEqual(kinds(self.parked()), {"needless-exit-9"})
        self.assertEqual(kinds(*self.CUT, self.parked(rc=5)), {"refused-by-lone-site"})
        self.assertEqual(kinds(*self.CUT, self.parked(12, took=7.5)), {"stall-at-lone-site"})

    def test_a_lone_site_takes_a_request_for_a_run_from_level_4(self):
        def at_level(level):
            return request("verdict", -5, out={"verdict": "healthy", "lost": [0, 0], "level": level})

        refused = {**request("job", 5, 5, site="east"), "argv": ["job", "run", "db"]}
        self.assertEqual(kinds(*self.CUT, at_level(4), refused), {"refused-by-lone-site"})
        self.assertEqual(kinds(*self.CUT, at_level(3), refused), set())
        self.assertEqual(kinds(*self.CUT, at_level(3), request("upgrade", -2), refused), {"refused-by-lone-site"})

    def test_a_hold_protects_at_once_and_shows_at_the_other_site_later(self):
        def verdict(*events):
            return kinds(*self.CUT, backup(0), request("hold", 2, 9, id=ID, name="h", site="east"), *events)

        self.assertEqual(verdict({**listing(5), "site": "west"}), set())
        self.assertEqual(verdict({**listing(5), "site": "east"}), {"hold-forgotten"})
        self.assertEqual(verdict({**listing(25), "site": "west"}), {"hold-forgotten"})
        self.assertEqual(verdict(request("erase", 20.1, id=ID, site="west")), {"hold-broken"})

    def test_a_revocation_too(self):
        def verdict(t0, site):
            revoked = request("revoke", 2, 9, name="n", site="east")
            return kinds(*self.CUT, revoked, request("probe", t0, name="n", site=site))

        self.assertEqual(verdict(5, "west"), set())
        self.assertEqual(verdict(5, "east"), {"revoked-accepted"})
        self.assertEqual(verdict(25, "west"), {"revoked-accepted"})


class DailyLimit(unittest.TestCase):
    def verdict(self, *events):
        return kinds({"op": "daily-limit", "t0": -49, "t1": -49, "backups": 2}, *events)

    def erase(self, t0, id, rc=0):
        refusal = f"erase or redact 1 backup, beyond the limit of 2: approval grant {id}"
        return request("erase", t0, rc, id=id, who="compliance", err=refusal if rc else "")

    def test_the_third_erasure_needs_its_own_approval(self):
        three = self.erase(1, "a"), self.erase(2, "b"), self.erase(3, "c", 8), self.erase(5, "c")
        for approved, found in ("c", set()), ("d", {"erased-beyond-limit"}):
            self.assertEqual(self.verdict(*three, request("grant", 4, argv=["grant", approved])), found)

    def test_once_the_limit_is_spent_only_a_counted_backup_may_go(self):
        self.assertEqual(self.verdict(self.erase(1, "a", 8), self.erase(2, "a")), {"erased-beyond-limit"})
        self.assertEqual(self.verdict(self.erase(1, "a", 8), self.erase(2, "b")), {"erased-beyond-limit"})
        self.assertEqual(self.verdict(self.erase(0, "b", -9), self.erase(1, "a", 8), self.erase(2, "b")), set())

    def test_an_approval_serves_for_no_more_backups_than_it_names(self):
        spent = self.erase(1, "a"), self.erase(2, "b"), self.erase(3, "x", 8)
        used = request("grant", 5, argv=["grant", "f"]), self.erase(7, "c"), self.erase(8, "d")
        for named, found in (2, set()), (1, {"approval-used-twice"}):
            refusal = f"erase or redact {named} backups, beyond the limit of 2: approval grant f"
            asked = request("case-redact", 4.5, 8, who="compliance", path="p", err=refusal)
            self.assertEqual(self.verdict(*spent, asked, *used), found)

    def test_without_a_limit_no_erasure_waits(self):
        self.assertEqual(kinds(self.erase(1, "a", 8)), {"wrong-exit-code"})


class Upgrades(unittest.TestCase):
    def test_no_pack_is_wide_before_the_upgrade_is_finished(self):
        def status(t0, level, wide):
            return request("verdict", t0, out={"verdict": "healthy", "lost": [0, 0], "level": level, "wide": [0, wide]})

        upgrade = status(0, 1, 0), request("upgrade", 5)
        self.assertEqual(kinds(*upgrade, status(6, 2, 1)), set())
        self.assertEqual(kinds(*upgrade, status(4, 1, 1)), {"new-format-before-finish"})
        self.assertEqual(kinds(*upgrade, status(6, 1, 0)), {"format-level-fell"})
