"""Plans are read strictly, and drawn ones stay within what is promised."""

import tempfile
import time
import unittest
from itertools import pairwise
from pathlib import Path
from unittest.mock import Mock

from conformance.campaign import plan, random_plan, series
from conformance.campaign.faults import Faults


class PlansTest(unittest.TestCase):
    def setUp(self) -> None:
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "plan.json"

    def test_the_suites_plans_use_every_kind_of_fault_and_survive_writing(self) -> None:
        plans = series.choose([]).values()
        self.assertEqual({fault.do for one in plans for fault in one.faults}, set(plan.KINDS))
        self.assertEqual([kind for kind in plan.KINDS if not hasattr(Faults, f"_{kind}")], [])
        for one in plans:
            one.write(self.file)
            self.assertEqual(plan.read(self.file), one)

    def test_a_command_that_outlasts_its_time_is_a_trouble(self) -> None:
        deployment = Mock(lumen=lambda *_: time.sleep(0.1))
        limits = [plan.Fault(0, "lumen", for_s=s, arguments=[str(s)]) for s in (0, 0.05, 60)]
        faults = Faults(deployment, Mock(), Mock(faults=limits), Mock())
        faults.apply()
        self.assertEqual(["may take" in str(it) for it in faults.outcomes].count(True), 1)
        self.assertIn("may take 0.05 s", str(faults.outcomes))

    def test_a_mistake_is_named(self) -> None:
        mistakes = {
            '"do": "explode", "nodes": ["s1"]': "`do` is one of",
            '"do": "pause", "nodes": ["s9"]': "there is no s9",
            '"do": "pause"': "names nothing",
            '"do": "pause", "nodes": ["s1"], "for": 1': "'for'",
            '"do": "pause", "nodes": ["s1"], "for_s": 5.1': "must end 15 s before",
            '"do": "pause", "nodes": ["s1"], "empty": ["s1"]': "changes its disk",
            '"do": "crash", "nodes": ["s1"], "old": ["s1"]': "an earlier crash",
        }
        for fault, cause in mistakes.items():
            faults = '[{"at_s": 10, ' + fault + "}]"
            self.file.write_text('{"about": "", "seconds": 30, "faults": ' + faults + "}")
            self.assertRaisesRegex(ValueError, f"plan.json.*{cause}", plan.read, self.file)

    def test_a_seed_gives_one_plan_which_takes_one_site_at_a_time(self) -> None:
        for seed in range(200):
            drawn = random_plan.draw(seed)
            self.assertEqual(drawn, random_plan.draw(seed))
            self.assertNotEqual(drawn.faults, random_plan.draw(seed + 1).faults)
            on_sites = [fault for fault in drawn.faults if fault.nodes[0] in plan.SITES]
            for fault, following in pairwise(on_sites):
                self.assertEqual(len(fault.nodes), 1)
                self.assertGreater(following.at_s, fault.at_s + fault.for_s + 7)
