# Foreign keys acted before all AFTER triggers

Status: open

**Found by** a tester of the known issues (untraced-8). The manual had admitted it as a difference.

**How it showed.** A trigger named `"Archive"`, beside a cascade, archived 0 of 2 children. One that inserted a missing parent came after the check.

**Cause.** In PostgreSQL a foreign key is a trigger named `RI_...`, and a row's triggers fire by name. Here all actions and checks ran first, in bulk.

**Fix.** If the queue has a firing whose name sorts before `RI_`, actions and firings take turns by their places, at each level of a cascade. Children's checks follow the last such firing. Parents that take each other's keys still move their children at once.

**What is open.** With no such trigger, all actions still run first. So the trigger for a statement's first parent sees the children of later parents already gone, and those of deeper levels too. Taking turns for every queue would mend that. It was not tried, for lack of time to measure and test it: it would make every bulk delete with a row trigger run one cascade for each parent.

**Cost.** A statement with such a trigger runs one action for each parent. That was not measured.

**Test.** `tests/known-bugs/cases/trigger_order.py`, whose last case is expected to fail.
