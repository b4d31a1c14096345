# The console omitted holders, mixed up names and hid figures

**Found by** a tester of adoption, in Chromium on three nodes.

| It showed as | Cause | Fix |
|---|---|---|
| The holds furthest back had no savepoint | The report listed only leases | One list of both, by lag, in the panel and in a lookup |
| A dropped tenant looked empty and ordinary. A link to a held, dropped collection gave `not_found` | A lookup listed only live collections | It has the tenant's state, what its erasure waits for, and the holders of dropped collections |
| A dropped `t/c1` showed `t/c10` under its title, and a live `t/c2` hid `t/c200` | A name was either a collection or a prefix | It is both, and the page says when no collection has it |
| A collection lacked its own traffic | The lookup asked for the tenant's ten busiest | It asks for the matching names |
| An upper stayed "current" for 15 s of an outage | Only a finished request changed the lookup | It is marked as out of date with the badge, or after 4 s without an answer |
| A swapped source's writer was "lease 0" | That id marks a fenced write handle | `explain` says that none has been opened since |
| 2 of 30 clicks did nothing, and a link lost the focus | A refresh replaced the link | No panel changes while a link is pressed, and the focus passes to the new link |
| A missing node's warning, the figures beside a long name and, at 390 px, a search's result were out of view | The order of elements, and cells that never wrapped | Warnings precede their table, cells wrap, and the lookup is first on the page |
| A name with an outer space could not be found | The search trimmed it | It does not |

Changing the links in place was rejected: rows change their order, so a click would then open another name.

**Cost,** counted. While a page is open, its node lists all savepoints every 10 s. A lookup describes one tenant, where it listed all.

**Tests.** `tests/known_issues/test_console.py` drives Chromium with real mouse events and viewports. All eight failed before.
