#!/usr/bin/env python3
"""Draws every run in a table of results as an SVG, with a row for each script.

    bench/plot.py bench/results.tsv >docs/one-machine.svg

Each system is shown at the number of connections where its median was highest.
"""

import csv
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from html import escape
from pathlib import Path

COLOURS = ["#0072b2", "#d55e00", "#009e73", "#777777"]
LEFT, TOP, ROW, DECADE = 160, 44, 34, 150
POWERS = range(2, 7)

# The rate of each run, by script and then by system.
Rates = dict[str, dict[str, list[int]]]


def best_rates(table: Path) -> Rates:
    runs: dict[tuple[str, str, str], list[int]] = defaultdict(list)
    for run in csv.DictReader(table.read_text().splitlines(), delimiter="\t"):
        runs[run["script"], run["system"], run["connections"]].append(int(run["per_second"]))
    best: Rates = defaultdict(dict)
    for (script, system, _), rates in runs.items():
        best[script][system] = max(best[script].get(system, rates), rates, key=statistics.median)
    return best


def x_of(rate: float) -> int:
    return round(LEFT + DECADE * (math.log10(rate) - POWERS[0]))


def text(x: int, y: int, words: str, anchor: str = "middle", colour: str = "#222") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def drawing(best: Rates) -> Iterator[str]:
    systems = list(dict.fromkeys(system for row in best.values() for system in row))
    right, bottom = x_of(10 ** POWERS[-1]), TOP + ROW * len(best)
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {right + 50} {bottom + 50}" font-family="sans-serif" font-size="13">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for place, system in enumerate(systems):
        yield text(LEFT + DECADE * place, 24, f"● {system}", "start", COLOURS[place])
    for power in POWERS:
        yield f'<path d="M{x_of(10**power)} {TOP}V{bottom}" stroke="#ccc"/>'
        yield text(x_of(10**power), bottom + 18, f"{10**power:,}")
    yield text((LEFT + right) // 2, bottom + 40, "transfers a second; a dot is one run")
    for number, (script, row) in enumerate(best.items()):
        top = TOP + ROW * number
        yield f'<path d="M{LEFT} {top + ROW}H{right}" stroke="#e4e4e4"/>'
        yield text(LEFT - 10, top + ROW // 2 + 4, script, "end")
        for system, rates in row.items():
            place = systems.index(system)
            for rate in rates:
                yield f'<circle cx="{x_of(rate)}" cy="{top + 8 + 6 * place}" r="4" fill="{COLOURS[place]}" opacity="0.7"/>'
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(*drawing(best_rates(Path(sys.argv[1]))), sep="\n")
