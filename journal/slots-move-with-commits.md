# A slot moves with its consumer's commit

A slot that moved as its function returned [lost changes to an error](bugs/i3-slot-moves-under-an-error.md). One that moved after the commit [gave them twice](bugs/two-consumers-take-the-same-changes.md).
The wrong guess was that a repeat is harmless because PostgreSQL has them too. There, every session notices the crash that causes one.

| option | outcome |
|---|---|
| Check the lease before the commit | A pause between the two still lets a rival in |
| Lock the holds from the function's call on | They are one row, so an open block would stop every feed and backup |
| Always write the holds in the consumer's transaction | A serializable reader becomes a writer, and has its reads checked. At `40003` its driver drops rows that the slot may have passed |
| **Write them there if it has written anything. Otherwise move the slot after its checks and before its answer** | Chosen |

A writer's `40003` is now of its work and its slot together. A reader's move is tried again for up to 5 minutes if its outcome is unknown.
It ends in `40003` only after that, or if others have meanwhile dropped the slot or taken it further.

A `ROLLBACK` or a goodbye moves the slot, as in PostgreSQL, but cannot fail. After a fault there the changes come again, and no commit has had them.

## Costs

None was measured. A consumer that writes locks the holds during its commit, so other slots and backups wait that long to advance. It saves a second commit.
A consumer that only reads can now get `40001` at its commit, and one that is in doubt cannot be cancelled.
