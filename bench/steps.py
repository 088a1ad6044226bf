"""Sums up the timings that coordinators log at the debug level, as JSON: sampled commits, and the pages of aggregates."""

import json
from collections import defaultdict
from collections.abc import Iterable, Sequence
from datetime import datetime
from typing import Any

Timings = dict[str, Any]


def rank(ordered: Sequence[float], share: float) -> float:
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def gather(host: str, lines: Iterable[bytes]) -> Timings:
    """One coordinator's timings, in milliseconds."""
    commits, promises = [], defaultdict(list)
    scans: dict[int, dict[int, float]] = defaultdict(dict)
    for line in lines:
        if b'"a sampled commit"' in line and line.endswith(b"}"):
            event = json.loads(line)
            commits.append((round(event["preparing_us"] / 1000, 1), round(event["deciding_us"] / 1000, 1)))
            for leader, micros in (it.split("=") for it in event["promises"].split()):
                promises[leader].append(round(int(micros) / 1000, 1))
        elif b'"a page of an aggregate"' in line and line.endswith(b"}"):
            event = json.loads(line)
            # A snapshot reads as nanoseconds since 1970, so this is off by the difference between two clocks.
            arrived = datetime.fromisoformat(event["timestamp"]).timestamp()
            scans[event["snapshot"]][event["shard"]] = round(1000 * arrived - event["snapshot"] / 1e6, 1)
    return {"host": host, "commits": commits, "promises": promises, "scans": list(scans.values())}


def print_step(name: str, by_machine: dict[str, list[float]]) -> None:
    """Its p50 and p99 over all machines; then the p99 at the median machine, at nine tenths of them, and at the slowest three."""
    everything = sorted(it for times in by_machine.values() for it in times)
    tails = sorted((rank(sorted(times), 0.99), host) for host, times in by_machine.items() if times)
    if everything:
        p99s, slowest = [it for it, _ in tails], ", ".join(f"{host} {it:.0f}" for it, host in tails[:-4:-1])
        overall = f"{rank(everything, 0.5):6.1f} {rank(everything, 0.99):6.1f}"
        print(f"  {name:32} {overall} | {rank(p99s, 0.5):6.1f} {rank(p99s, 0.9):6.1f} | {slowest}")


def report(coordinators: list[Timings]) -> None:
    if not any(it["commits"] for it in coordinators):
        return
    print("ms for each step: p50 and p99 | p99 at the median machine, and at nine tenths | at the slowest")
    by_leader: dict[str, list[float]] = defaultdict(list)
    for timings in coordinators:
        for leader, times in timings["promises"].items():
            by_leader[leader] += times
    print_step("one shard's promise, by leader", by_leader)
    for name, part in {"all promises": slice(1), "deciding": slice(1, 2), "both": slice(2)}.items():
        print_step(f"{name}, by coordinator", {it["host"]: [sum(commit[part]) for commit in it["commits"]] for it in coordinators})
    print("ms from each aggregate's snapshot until half of its shards had finished, nine tenths, and the last:")
    for scan in (it for timings in coordinators for it in timings["scans"]):
        ends = sorted(scan.values())
        print(f"  {rank(ends, 0.5):8.0f} {rank(ends, 0.9):8.0f} {ends[-1]:8.0f} shard {max(scan, key=scan.get)}, of {len(ends)}")
