import asyncio
import contextvars
import signal
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from trellis_client.background import run


class BlockingCalls(unittest.TestCase):
    def test_each_of_many_threads_gets_its_own_answer_or_error(self):
        caller = contextvars.ContextVar("caller")

        async def work():
            await asyncio.sleep(0)
            if caller.get() % 3 == 0:
                raise KeyError(-caller.get())
            return caller.get()

        def call(number):
            caller.set(number)
            try:
                return run(work())
            except KeyError as error:
                return error.args[0]

        with ThreadPoolExecutor(50) as threads:
            self.assertEqual(list(threads.map(call, range(5000))), [n if n % 3 else -n for n in range(5000)])

    def test_a_signal_that_stops_the_caller_cancels_its_call(self):
        cancelled, raised = threading.Event(), []

        def interrupt(*_):
            if not raised:
                raised.append(True)
                raise KeyboardInterrupt

        async def work():
            try:
                # A signal that comes just before the wait begins does not end it.
                while True:
                    signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
                    await asyncio.sleep(0.01)
            finally:
                cancelled.set()

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, interrupt))
        self.assertRaises(KeyboardInterrupt, run, work())
        self.assertTrue(cancelled.wait(60))
        self.assertEqual(run(asyncio.sleep(0, "on")), "on")
