"""One account starts 24 watches of a live query that loops. Another then asks it something harmless. In the control they start one by one."""

from lib import CONTROL, Player, World, live, verdict

node = World(1, "--replicas 1").found().nodes[0]
bystander, vandals = Player(node, "bystander"), [Player(node, "vandal") for _ in range(24)]
bystander.call("write_note", note="harmless", text="hello")
vandals[0].call("write_note", note="own", text="spin")
for number, vandal in enumerate(vandals):
    vandal.watch(live("read_note", note="own", reader=number))
    if CONTROL:
        vandal.hear()
for vandal in [] if CONTROL else vandals:
    vandal.hear()
told = bystander.watch(live("read_note", note="harmless", reader=0)).hear()
verdict("many accounts" in told.get("message", ""), "one account bars a query for all", f"{node.metric('runaways_total'):.0f} runaways, {told}")
