"""Which cluster a client keeps to, with three addresses."""

import unittest
from unittest import mock

from trellis_client import Client, Unknown
from trellis_client.errors import Failed
from trellis_client.node import Node


class Clusters(unittest.TestCase):
    def setUp(self):
        self.clusters, self.taken = dict.fromkeys(["west", "north", "east"], "ours"), []
        self.after_taking = mock.Mock()
        self.client = Client(list(self.clusters))

    def add(self):
        async def ask(node, path, body, expected, timeout, identity, stay):
            node.cluster = self.clusters[node._host]
            if identity.cluster not in ("", node.cluster):
                raise Failed("no_replica", "another cluster")
            self.taken.append(node.cluster)
            self.after_taking()
            return {"token": "token", "id": body["id"]}

        async def ask_for_cluster(node):
            node.cluster = self.clusters[node._host]
            return node.cluster

        with mock.patch.multiple(Node, ask=ask, ask_for_cluster=ask_for_cluster):
            self.client.session("home").add("milk")

    def test_a_client_passes_a_rehearsal_by_and_follows_a_restore_past_a_forgotten_node(self):
        for change in {}, {"west": "rehearsal"}, {"west": "restored", "north": "restored"}:
            self.clusters.update(change)
            self.add()
        self.assertEqual(self.taken, ["ours", "ours", "restored"])

    def test_a_call_in_doubt_does_not_follow_a_restore(self):
        def restore():
            self.clusters, self.after_taking = dict.fromkeys(self.clusters, "restored"), mock.Mock()
            raise Failed("unknown", "no answer")

        self.add()
        self.after_taking = restore
        self.assertRaises(Unknown, self.add)
        self.add()
        self.assertEqual(self.taken, ["ours", "ours", "restored"])
