# Transition tables in a cascade of several levels

**The problem.** Every level of a cascade filled one transition table, and fired its statement triggers once. In PostgreSQL a foreign key's action is a trigger in the statement's queue.
A trigger that reads a transition table closes it, and a later action begins the event anew. So an audit trigger was called fewer times here, each with more rows.

| option | why not |
|---|---|
| One transition table for each level | This was our first guess, and it is wrong. Each action puts off the statement trigger that has not yet fired, so a table that refers to itself, and has only that trigger, gets one transition table. With a row trigger, levels come in pairs |
| Run one statement for each parent, as PostgreSQL does | A round trip for each parent, in every cascade |
| **Give each action its place in the queue** | Chosen. Before an action runs, the triggers ahead of it close their tables. Actions with no such trigger between them still go as one statement |

Only a cascade that can come to a table with such triggers at two levels goes by places. Others are batched as before. `tests/sql/postgres/cascade_levels.slt` has PostgreSQL's answers.
