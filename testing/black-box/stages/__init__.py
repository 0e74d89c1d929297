"""The stories of stage.py. A stage is a method that takes its variant, `how`."""

import inspect

from stages.accounts import Accounts
from stages.beginnings import Beginnings
from stages.clocks import Clocks
from stages.deaths import Deaths
from stages.defaults import Defaults
from stages.disks import Disks
from stages.dismissals import Dismissals
from stages.drains import Drains
from stages.endings import Endings
from stages.handlers import Handlers
from stages.maps import Maps
from stages.memory import Memory
from stages.protocol import Protocol
from stages.readiness import Readiness
from stages.recoveries import Recoveries
from stages.releases import Releases
from stages.routines import Routines
from stages.sizes import Sizes
from stages.storms import Storms
from stages.successions import Successions
from stages.waits import Waits

STAGES = {
    name: kind
    for kind in (Accounts, Beginnings, Clocks, Deaths, Defaults, Disks, Dismissals, Drains, Endings, Handlers, Maps, Memory, Protocol, Readiness, Recoveries, Releases, Routines, Sizes, Storms, Successions, Waits)
    for name, method in vars(kind).items()
    if inspect.isfunction(method) and list(inspect.signature(method).parameters) == ["self", "how"] and not name.startswith("before_")
}
