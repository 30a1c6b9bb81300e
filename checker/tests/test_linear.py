"""Short histories of one S3 key, and whether each is allowed."""
import unittest

from checker.judge.linear import Request, linearizable


def in_turn(*requests: tuple[str, str | None, int]) -> list[Request]:
    return [Request(*request, t0=n, t1=n + 0.5) for n, request in enumerate(requests)]


class Linear(unittest.TestCase):
    def test_a_repeated_completion_changes_nothing(self) -> None:
        start = ("complete", "parts", 0), ("put", "newer", 0), ("complete", "parts", 4)
        self.assertTrue(linearizable(in_turn(*start, ("get", "newer", 0))))
        self.assertFalse(linearizable(in_turn(*start, ("get", "parts", 0))))

    def test_an_upload_ends_in_one_way(self) -> None:
        completion = Request("complete", "parts", 0, 0, 1)
        self.assertTrue(linearizable([completion, Request("abort", None, 4, 0, 1)]))
        self.assertFalse(linearizable([completion, Request("abort", None, 0, 0, 1)]))

    def test_only_an_unknown_outcome_may_take_effect_later(self) -> None:
        for rc, allowed in ((6, True), (5, False)):
            history = in_turn(("delete", None, rc), ("put", "a", 0), ("get", None, 4))
            self.assertEqual(linearizable(history), allowed)

    def test_one_of_two_creations_succeeds(self) -> None:
        for exits, allowed in (((0, 3), True), ((0, 0), False), ((3, 3), False)):
            history = [Request("create", value, rc, 0, 1) for value, rc in zip("ab", exits)]
            self.assertEqual(linearizable(history), allowed)

    def test_a_repeated_completion_succeeds_just_while_its_version_is_the_newest(self) -> None:
        first, newer = ("complete", "parts", 0), ("put", "newer", 0)
        self.assertTrue(linearizable(in_turn(first, first)))
        self.assertFalse(linearizable(in_turn(first, ("complete", "parts", 4))))
        self.assertFalse(linearizable(in_turn(first, newer, first)))

    def test_only_sites_that_are_apart_differ_about_an_unknown_outcome(self) -> None:
        history = in_turn(("put", "a", 0), ("put", "b", 6), ("get", "b", 0), ("get", "a", 0))
        self.assertTrue(linearizable(history, apart=True))
        self.assertFalse(linearizable(history))

    def test_a_write_that_was_seen_does_not_come_back_after_the_next(self) -> None:
        history = in_turn(("put", "a", 6), ("get", "a", 0), ("put", "b", 0), ("get", "a", 0))
        self.assertFalse(linearizable(history, apart=True))

    def test_an_unknown_outcome_excuses_only_the_refusals_that_it_explains(self) -> None:
        self.assertTrue(linearizable(in_turn(("put", "a", 6), ("create", "b", 3)), apart=True))
        self.assertFalse(linearizable(in_turn(("delete", None, 6), ("create", "b", 3)), apart=True))
