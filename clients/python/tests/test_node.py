"""A call waits for a copy in doubt by the time at which it asked. The node must judge the copy by the same time."""

import time
import unittest
from unittest import mock

from trellis_client.clock import Clock
from trellis_client.errors import Failed
from trellis_client.node import Node


class SlowConnection(unittest.TestCase):
    def test_a_copy_is_stamped_before_it_connects(self):
        connection, connected = mock.Mock(), []
        connection.getresponse.side_effect = ConnectionResetError

        def connect(timeout):
            time.sleep(0.05)
            connected.append(time.time())
            return connection

        node = Node("127.0.0.1:1", None, None, Clock())
        with mock.patch.object(node, "_connection", connect), self.assertRaises(Failed):
            node.ask("/v1/lists/home/change", {"item": "milk", "by": -1}, "id", 60)
        headers = connection.request.call_args.args[3]
        self.assertLess(int(headers["Trellis-Sent"]) / 1000, connected[0] - 0.04)
