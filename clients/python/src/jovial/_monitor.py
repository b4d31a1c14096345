"""The calls in progress, and the thread that checks them."""

import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any


@dataclass(eq=False)
class Call:
    """A gRPC call in progress on `channel`."""

    rpc: Any
    channel: object
    repeatable_since: float | None = None
    """When the caller began to wait for a response, if another session can take over the call."""

    def cancel(self) -> None:
        self.rpc.cancel()

    def free_response_stream(self) -> None:
        """Cancels a unary-stream call, and receives its remaining events on the receiving thread.

        With `SingleThreadedUnaryStream`, gRPC keeps a call until then, and has no public way to
        receive them. After an exception within its wait for an event, it has freed the call
        already, and this must not be called.
        """
        self.cancel()
        while self.rpc._state.due and not sys.is_finalizing():
            self.rpc._consume_next_event()

    def has_waited(self, duration_secs: float) -> bool:
        since = self.repeatable_since
        return since is not None and time.monotonic() - since >= duration_secs


class CallMonitor:
    """Runs `check_calls` every `interval_secs`, on a thread that ends when there are no calls."""

    def __init__(
        self, check_calls: Callable[[], None], has_calls: Callable[[], bool], interval_secs: float
    ) -> None:
        self._check_calls = check_calls
        self._has_calls = has_calls
        self._interval_secs = interval_secs
        # Held while the thread runs. Nobody waits for it, since a finalizer or a signal handler
        # may start a call within another.
        self._running_lock = threading.Lock()

    def ensure_running(self) -> None:
        """Call it after a call has been added."""
        if self._running_lock.acquire(blocking=False):
            try:
                start_thread(self._check_until_idle)
            except RuntimeError:
                # An interpreter that is exiting starts no thread, and its calls work without one.
                self._running_lock.release()

    def _check_until_idle(self) -> None:
        while True:
            time.sleep(self._interval_secs)
            self._check_calls()
            if not self._has_calls():
                self._running_lock.release()
                # A call that was added before the release has started no thread.
                if not (self._has_calls() and self._running_lock.acquire(blocking=False)):
                    return


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    # Python 3.12 raises this itself, whereas 3.11 waits for the thread forever.
    if sys.is_finalizing():
        raise RuntimeError("cannot start a thread during interpreter shutdown")
    threading.Thread(target=target, args=arguments, name="jovial", daemon=True).start()
