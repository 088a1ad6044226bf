# A restore that did not fit halted data nodes

Status: mended

**Found by.** A tester of the operator's tools.

**How it showed.** 800 MB restored onto disks of 1 GiB halted two data nodes, and the command hung.

**Cause.** Only SQL statements asked for the cluster's room. A restore writes through a coordinator of its own.

**Fix.** A restore watches the cluster's room, and stops with a hint at the reserve. It can be run again once there is room. Leaders refuse any writer's rows in the last quarter.

**Test.** `testing/sim/tests/rules/backups/restores.rs`: `a_restore_stops_at_the_disks_reserve_and_goes_on_once_there_is_room`.

**Cost.** It asks the oracles once a second, or ten times once disks are tight.
