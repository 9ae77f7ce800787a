"""Reads the CPU time of running processes."""

import contextlib
import os
from pathlib import Path


def measure_cpu_seconds(session_id: int) -> float:
    """Returns the CPU time of the processes of a session, and of their children that have ended."""
    ticks = 0
    for file in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = file.read_text().rpartition(")")[2].split()
            ticks += sum(map(int, fields[11:15])) if int(fields[3]) == session_id else 0
    return ticks / os.sysconf("SC_CLK_TCK")
