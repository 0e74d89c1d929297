"""Players whose tasks mostly count in a leader's parallel batches, and sometimes conflict. They join in with `--batches`."""

CREW = 64


def crew(workload, options):
    """They pipeline, repeat and race as the usual players do. A pair who read each other's lists would show a stale read as a cycle."""
    rng = workload.rng

    def choose(me, _room):
        number = int(me.removeprefix("crew"))
        mate, anybody, bench = f"crew{number ^ 1}", f"crew{rng.randrange(CREW)}", f"bench{number // 4}"
        weight_reads_writes = [
            (25, ["rules0"], [me]),
            (10, ["left"], ["right"]),
            (10, ["right"], ["left"]),
            (25, [mate], [me]),
            (15, [me, mate, anybody], []),
            (12, [], [me, bench]),
            (8, [], [me, anybody]),
            (5, ["boss"], [me]),
            (5, [], [me, "boss"]),
        ]
        _, reads, writes = rng.choices(weight_reads_writes, [row[0] for row in weight_reads_writes])[0]
        return workload.step({"reads": reads, "writes": sorted(set(writes)), "refuse": rng.random() < 0.01})

    return [workload.player(f"crew{i}", choose, depths=(1, 1, 2, 4)) for i in range(CREW * options.batches)]
