#!/usr/bin/env python3
"""Usage: plot.py load [LABEL=]FILE... > load.svg
       plot.py failover FILE > failover.svg
       plot.py seconds FILE CAPTION > seconds.svg
       plot.py servers FILE > servers.svg

A FILE is a report of tidefall-load, or holds lines from compact.py. `load` draws latency against load, with a
curve for each LABEL, or else for each scenario and number of nodes. `failover` draws the last run in the file.
For `seconds`, each line of FILE is a label, a colon, and the p99 by second that DETAILS=1 line.py prints.
For `servers`, FILE is a page whose first table begins with the columns servers, build, offered, committed and refused.
"""

import math
import sys
from html import escape

sys.dont_write_bytecode = True
import compact  # noqa: E402

WIDTH, LEFT, RIGHT = 760, 64, 736
TICK_MS = 50
# Mid-tones, on no background: they read on a white page and on a dark one, whatever the system's theme is.
INK, COLOURS = "#7b838e", ["#2f81f7", "#e0702a", "#2da160", "#a371f7", "#d9508a", "#1ba3b0"]
DASHED = 'stroke-dasharray="5 4"'


class Picture:
    def __init__(self, height, title, subtitle):
        self.height, self.title, self.shapes = height, title, []
        self.text(16, 24, title, extra='font-size="16" font-weight="600"')
        self.text(16, 44, subtitle)

    def text(self, x, y, words, anchor="start", colour=INK, extra=""):
        self.shapes.append(
            f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}" {extra}>{escape(words)}</text>')

    def line(self, points, colour=INK, width=1, extra=""):
        """`None` among the points leaves a gap."""
        path = "".join(f"{'L' if before else 'M'}{point[0]:.1f} {point[1]:.1f}"
                       for before, point in zip([None, *points], points) if point)
        self.shapes.append(
            f'<path d="{path}" fill="none" stroke="{colour}" stroke-width="{width}" stroke-linejoin="round" {extra}/>')

    def dot(self, x, y, colour, filled):
        fill = colour if filled else "none"
        self.shapes.append(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="4" fill="{fill}" stroke="{colour}" stroke-width="1.5"/>')

    def shade(self, left, right, top, bottom):
        self.shapes.append(
            f'<rect x="{left:.1f}" y="{top}" width="{right - left:.1f}" height="{bottom - top}" fill="{INK}" opacity=".12"/>')

    def legend(self, names):
        x = 16
        for name, colour in zip(names, COLOURS):
            self.line([(x, 64), (x + 16, 64)], colour, 2.5)
            self.text(x + 22, 68, name, colour=colour)
            x += 40 + 7 * len(name)

    def rule(self, y, label):
        self.line([(LEFT, y), (RIGHT, y)], extra='opacity=".25"')
        self.text(LEFT - 8, y + 4, label, "end")

    def x_axis(self, y, least, most, label):
        def x(value):
            return LEFT + (value - least) / (most - least) * (RIGHT - LEFT)
        for value in round_values(least, most, 8):
            self.line([(x(value), y), (x(value), y + 4)])
            self.text(x(value), y + 18, short(value), "middle")
        self.text((LEFT + RIGHT) / 2, y + 38, label, "middle")
        return x

    def wait_axis(self, top, bottom, waits_ms):
        """Logarithmic. What is slower than any limit is drawn at the top."""
        decades = min(4, max(2, math.ceil(math.log10(max(1, *waits_ms)))))

        def y(ms):
            return bottom - min(math.log10(max(ms, 1)) / decades, 1) * (bottom - top)
        for decade, label in enumerate(["1 ms", "10 ms", "100 ms", "1 s", "≥ 10 s"][:decades + 1]):
            self.rule(y(10 ** decade), label)
        if decades == 4:
            self.text(LEFT - 8, top + 18, "or busy", "end")
        self.line([(LEFT, y(TICK_MS)), (RIGHT, y(TICK_MS))], extra='stroke-dasharray="2 3"')
        self.text(LEFT + 4, y(TICK_MS) - 5, "the tick, 50 ms")
        return y

    def __str__(self):
        return "\n".join([
            f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{self.height}" '
            f'viewBox="0 0 {WIDTH} {self.height}" font-family="system-ui, sans-serif" font-size="12" role="img">',
            f"<title>{escape(self.title)}</title>", *self.shapes, "</svg>"])


def round_values(least, most, at_most):
    step = next(step for power in range(10) for step in (10 ** power, 2 * 10 ** power, 5 * 10 ** power)
                if (most - least) / step <= at_most)
    return range(math.ceil(least / step) * step, math.floor(most) + 1, step)


def short(value):
    return f"{value / 1e6:g}M" if value >= 1e6 else f"{value / 1e3:g}k" if value >= 1e3 else f"{value:g}"


def load(*arguments):
    curves = {}
    for label, _, path in (argument.rpartition("=") for argument in arguments):
        for run in filter(lambda run: run["passed"], compact.read(path)):
            curves.setdefault(label or f"{run['scenario']}, {run['nodes']} nodes", []).append(run)
    runs = [run for curve in curves.values() for run in curve]
    if not 1 <= len(curves) <= len(COLOURS):
        sys.exit(f"these runs make {len(curves)} curves; give 1 to {len(COLOURS)}, of runs that passed their checks")

    picture = Picture(440, "Latency against load",
                      "Solid: p99 in the worst 10 s. Dashed: the median. A filled dot is a run within the tick.")
    picture.legend(curves)
    y = picture.wait_axis(92, 388, [run["worst_p99_ms"] for run in runs])
    x = picture.x_axis(388, 0, 1.04 * max(run["offered_per_s"] for run in runs), "tasks offered a second")
    for curve, colour in zip(curves.values(), COLOURS):
        curve.sort(key=lambda run: run["offered_per_s"])
        picture.line([(x(run["offered_per_s"]), y(run["p50_ms"])) for run in curve], colour, 1.5, DASHED)
        points = [(x(run["offered_per_s"]), y(run["worst_p99_ms"])) for run in curve]
        picture.line(points, colour, 2)
        for point, run in zip(points, curve):
            picture.dot(*point, colour, run["within_tick"])
    return picture


def failover(path):
    run = compact.read(path)[-1]
    fault = run.get("recovery") or sys.exit(f"{path} has no fault in it; make one with bench/failover.sh")
    took_ms, rates = fault["time_to_recover_ms"], fault["commits"]
    waits = [fault[who] for who in ("affected", "others")]
    times_s = [(fault["from_ms"] + compact.STEP_MS * (nth + 0.5)) / 1000 for nth in range(len(rates))]

    harm = {"kill": "killed", "pause": "paused", "cut": "cut off", None: "out"}[fault.get("fault")]
    owned = f"The node owned {fault['objects_owned']:,} objects. " if "fault" in fault else ""
    outcome = "no recovery before it is back" if took_ms is None else f"recovered in {took_ms:,} ms"
    picture = Picture(
        500, (f"One node of {run['nodes']} is {harm}" if owned else f"A fault among {run['nodes']} nodes")
        + f": {outcome}" + ("" if run["passed"] else " (FAILED its checks)"),
        f"{run['scenario']}, {run['players']:,} players, {fault['sessions_affected']:,} of them affected. "
        f"{owned}{fault['elections']} elections.")
    picture.legend(["p99 of affected sessions", "p99 of the others", "commits a second"])
    x = picture.x_axis(448, times_s[0], times_s[-1], "seconds from the fault")
    picture.shade(x(0), x(min(fault["down_s"], times_s[-1])), 92, 448)
    picture.text(x(min(fault["down_s"], times_s[-1])) - 6, 108, harm, "end")

    y = picture.wait_axis(92, 316, [ms for series in waits for ms in series if ms])
    for series, colour in reversed(list(zip(waits, COLOURS))):
        picture.line([ms and (x(at_s), y(ms)) for at_s, ms in zip(times_s, series)], colour, 1.5)

    def rate_y(per_s):
        return 448 - per_s / fault["most_per_s"] * 104
    for per_s in round_values(0, fault["most_per_s"], 4):
        picture.rule(rate_y(per_s), short(per_s))
    picture.line([(x(at_s), rate_y(per_s)) for at_s, per_s in zip(times_s, rates)], COLOURS[2], 1.5)
    return picture


def seconds(path: str, caption: str) -> Picture:
    with open(path, encoding="utf-8-sig") as file:
        lines = [line.rpartition(":") for line in file if line.strip() and not line.startswith("#")]
    try:
        curves = [[3.6e6 if word == "X" else float(word) for word in waits.split()] for _, _, waits in lines]
    except ValueError as error:
        sys.exit(f"{path}: {error}")
    if not 1 <= len(curves) <= len(COLOURS) or not all(curves):
        sys.exit(f"{path} needs 1 to {len(COLOURS)} lines such as `boss: 31 28 X 40`")

    picture = Picture(440, "The p99 of each second", caption)
    picture.legend([label.strip() for label, _, _ in lines])
    y = picture.wait_axis(92, 388, [ms for curve in curves for ms in curve])
    x = picture.x_axis(388, 0, max(map(len, curves)), "seconds from the start of the warm-up")
    for curve, colour in zip(curves, COLOURS, strict=False):
        picture.line([(x(nth + 0.5), y(ms)) for nth, ms in enumerate(curve)], colour, 2)
    return picture


def servers(path: str) -> Picture:
    with open(path, encoding="utf-8-sig") as file:
        table = next((part for part in file.read().split("\n\n") if part.startswith("| servers |")), "")
    rows = [[word.strip() for word in line.replace(",", "").split("|")[1:6]] for line in table.splitlines()[2:]]
    try:
        runs = [(int(count), build, int(committed), int(refused)) for count, build, _, committed, refused in rows]
    except ValueError as error:
        sys.exit(f"{path}: {error}")
    builds = list(dict.fromkeys(build for _, build, _, _ in runs))
    if not 1 <= len(builds) <= len(COLOURS):
        sys.exit(f"{path} needs a table of 1 to {len(COLOURS)} builds, whose first column is `servers`")

    picture = Picture(440, "Tasks committed a second", "Each dot is a run, and is filled if nobody was refused.")
    picture.legend(builds)
    most_servers, most_per_s = max(run[0] for run in runs), max(run[2] for run in runs)
    x = picture.x_axis(388, 0, 1.1 * most_servers, "servers")

    def y(per_s: float) -> float:
        return 388 - per_s / most_per_s * 290
    for per_s in round_values(0, most_per_s, 8):
        picture.rule(y(per_s), short(per_s))
    for count, build, committed, refused in runs:
        # Side by side, so that equal rates do not hide each other.
        nth = builds.index(build)
        picture.dot(x(count) + 10 * nth - 5 * (len(builds) - 1), y(committed), COLOURS[nth], refused == 0)
    return picture


match sys.argv[1:]:
    case ["load", *files] if files:
        print(load(*files))
    case ["failover", file]:
        print(failover(file))
    case ["seconds", file, caption]:
        print(seconds(file, caption))
    case ["servers", file]:
        print(servers(file))
    case _:
        sys.exit(__doc__)
