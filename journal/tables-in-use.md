# Keeping definitions from changing beneath a statement

**The problem.** A routine can run a definition while its caller waits with an old plan. The guard was a list of harmful commands, and each release found another.

| option | why, or why not |
|---|---|
| add the missing commands | The fourth time for this list |
| refuse every definition inside a write | An `AFTER INSERT` trigger that creates a tenant's partition is common, and right |
| plan the caller again | It has written rows and fired triggers by its old plan |
| **compare each table in use before and after, and list the harmless differences** | A new field of a table counts as a difference until somebody says otherwise |

Only the last was built. Three things did not fit it.

- **A reader's old plan is always right**, since it reads its own snapshot. It is refused only to agree with PostgreSQL, which lets a label be renamed or a function replaced beneath a cursor. So a change that starts from something other than a table passes readers.
- **An outer definition stores its own version afterwards**, so even a comment would be lost. It guards its objects wholly, and what they rest on.
- **The other end of a foreign key** could have counted as in use. But a trigger that drops a tenant's partition as the tenant is deleted works in PostgreSQL, so checks and actions look their constraint up again, with the code that deferred checks had.

PostgreSQL 15 was a poor guide here. It leaves an orphan when a trigger detaches a child's partition, builds a parent's new unique index on a partition that is being written, and gives `XX000` when a trigger drops or retypes a parent. Those cases are in our own scripts.
