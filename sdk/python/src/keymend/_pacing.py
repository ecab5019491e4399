"""Limits on hedges, retries and log lines, so that they do not amplify an overload (S6)."""

import asyncio
import enum
import math
import time

LATENCY_TARGET_S = 0.3
_MIN_CHECK_INTERVAL_S = 0.03
# An idle client earns tokens as if it made this many calls per second.
_IDLE_CALL_RATE = 800
_MAX_LATE_RETRY_COUNT = 16
_LOG_INTERVAL_S = 0.1


class Cause(enum.Enum):
    """Why an extra attempt starts: the tokens of its full bucket, and the calls that earn one."""

    SILENCE = 2048, 10
    SLOWNESS = 256, 100
    OVERLOAD = 256, 10


class Pacing:
    """The recent traffic of a client. Its budgets are those of the Rust SDK."""

    def __init__(self) -> None:
        self.late_retries = asyncio.Semaphore(_MAX_LATE_RETRY_COUNT)
        self._call_count = 0
        # The call count, idle time included, at which each bucket is full again.
        self._full_at = dict.fromkeys(Cause, -math.inf)
        self._latency_s = self._deviation_s = _MIN_CHECK_INTERVAL_S / 2
        self._next_log_at = -math.inf

    def record_calls(self, call_count: int) -> None:
        """Earn the tokens of `call_count` new calls."""
        self._call_count += call_count

    def get_check_interval(self) -> float:
        """Return the seconds after which a single request is overdue."""
        return max(_MIN_CHECK_INTERVAL_S, self._latency_s + 4 * self._deviation_s)

    def record_latency(self, latency_s: float) -> None:
        """Record the duration of a successful attempt, with the weights of RFC 6298."""
        self._deviation_s += (abs(latency_s - self._latency_s) - self._deviation_s) / 4
        self._latency_s += (latency_s - self._latency_s) / 8

    def acquire_tokens(self, cause: Cause, call_count: int) -> bool:
        """Pay for one extra attempt of `call_count` calls, if the budget of `cause` allows it."""
        capacity, calls_per_token = cause.value
        progress = self._call_count + time.monotonic() * _IDLE_CALL_RATE
        full_at = max(self._full_at[cause], progress) + call_count * calls_per_token
        if is_allowed := full_at - progress <= capacity * calls_per_token:
            self._full_at[cause] = full_at
        return is_allowed

    def acquire_log_line(self) -> bool:
        """Return whether a request may be logged now, and if so assume that it is."""
        if is_due := time.monotonic() >= self._next_log_at:
            self._next_log_at = time.monotonic() + _LOG_INTERVAL_S
        return is_due
