#!/usr/bin/env python3
"""Usage: TRIAL=0,1,5 stages.py NODES PLAYERS SECONDS UP_FLAGS. Prints each stage's mean in µs, for each variant."""
import collections, glob, os, subprocess, sys, tempfile

nodes, players, seconds, flags = sys.argv[1:]
out = tempfile.mkdtemp()
during = f"""sleep {os.environ.get('AFTER', 18)}; touch {out}/on; sleep {seconds}; rm {out}/on"""
env = dict(os.environ, TRIAL_OUT=out, UP_FLAGS=flags, DURING=during)
subprocess.run(f"bench/play.sh {nodes} --scenario peak --players {players} --warm-up 12 --seconds {int(seconds) + 7}",
               shell=True, env=env)
seen = collections.defaultdict(collections.Counter)
for path in glob.glob(out + "/*.txt"):
    for line in open(path):
        variant, stage, value, count = line.split()
        seen[stage, variant][int(value)] += int(count)
variants = os.environ["TRIAL"].split(",")

def quantile(counts, share):
    left = share * counts.total()
    for value in sorted(counts):
        left -= counts[value]
        if left <= 0:
            return value
    return 0

def row(name, stage, figure):
    print(name, *(round(figure(seen[stage, variant])) for variant in variants))

print("variant", *variants)
for stage in sorted({stage for stage, _ in seen}):
    if not stage.startswith("n-"):
        row(stage, stage, lambda counts: sum(value * n for value, n in counts.items()) / max(1, counts.total()))
row("commit-p50", "commit", lambda counts: quantile(counts, 0.5))
row("commit-p99", "commit", lambda counts: quantile(counts, 0.99))
for stage in ["commit", "sync", "n-write", "n-link-write", "n-gateway-wake"]:
    row(stage + "/s", stage, lambda counts: counts.total() * len(variants) / float(seconds) / 0.8 / int(nodes))
