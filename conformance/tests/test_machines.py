"""The machines need root. Without it these tests are skipped, and say so."""

import sys
import unittest

from conformance.machines import isolation

CHECKS = "conformance.tests.machine_checks"


class MachinesTest(unittest.TestCase):
    def setUp(self) -> None:
        if obstacle := isolation.obstacle():
            print(f"Skipping {self.id()}: {obstacle}", file=sys.stderr)
            self.skipTest(obstacle)

    def test_their_faults_are_real(self) -> None:
        with isolation.start(CHECKS) as checks:
            self.assertEqual(checks.wait(), 0)

    def test_they_stop_when_whoever_started_them_is_gone(self) -> None:
        with isolation.start(CHECKS, "--quiet") as checks:
            pass
        self.assertEqual(checks.returncode, isolation.RUN_FAILED)
