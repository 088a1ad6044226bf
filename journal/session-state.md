# One place takes a session back

## The problem

Four places put a session's fields back by hand: a transaction's retry, a statement's retry, `ROLLBACK TO` and `ROLLBACK`. Each had its own list, and a forgotten field was a
wrong answer, such as a `currval` from a run that never happened. Three flags in three types said whether a retry was still allowed.

## Options

| option | verdict |
|---|---|
| move the restorable fields into one struct, and clone it whole | Not built. The four kinds differ: `currval` survives a rollback but not a retry. A savepoint would also keep a copy of every sequence's state, uncounted. |
| keep the fields where they are, and take `Session` and `Caller` apart with no `..` in one function | Chosen: `engine/src/session/restore.rs`. A new field does not compile until its fate is decided, and no statement's code had to change. |

`engine/src/effects.rs` is the one record of what forbids a retry.

## What it found

A retried transaction reset the cursors' notion of the last savepoint to zero, though its checkpoint could be from after a `SAVEPOINT`. That was seen by reading, and no test showed it.
