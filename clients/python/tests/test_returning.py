"""The conformance suite has no clock to turn, so this holds the client to going back by degrees."""

import unittest
from unittest.mock import patch

from trellis_client.clock import Clock
from trellis_client.credentials import Credentials
from trellis_client.node import Node
from trellis_client.retry import Attempts, Cluster


class Returning(unittest.TestCase):
    def test_lists_return_by_degrees_and_stay(self):
        near, far = (Node(f"{name}:7001", None, False, Clock(), 0.1) for name in ("near", "far"))
        cluster = Cluster([near, far], Clock(), Credentials(None), deadline=1)

        def at_near(seconds):
            with patch("time.monotonic", return_value=seconds):
                return {n for n in range(1000) if Attempts(cluster, cluster.begin(f"list-{n}", "read")).node is near}

        self.assertEqual(len(at_near(0)), 1000)
        with patch("time.monotonic", return_value=0):
            near.shun()
        away, early, later, home = map(at_near, [4, 10, 15, 25])
        self.assertEqual((len(away), len(home)), (0, 1000))
        self.assertAlmostEqual(len(early), 250, delta=50)
        self.assertAlmostEqual(len(later), 500, delta=50)
        self.assertLess(early, later)
