# Needless conflicts at the default level

Programs are written for PostgreSQL's default, which gives none of these errors.

## A statement that reads a row, and then locks it

`MERGE`, `FOR KEY SHARE`, `UPDATE ... FROM` and a locking clause with a filter all do that. If the row had changed, the snapshot could not [move](read-refresh.md), because of the statement's own read.
`FOR KEY SHARE` also noted every column of a newer row as read, so a later statement failed for a change to a balance that nobody had looked at.

| option | verdict |
|---|---|
| Judge the newer row again by itself, as PostgreSQL does | Not built. It mixes two snapshots, and [bred 23 bugs](read-committed.md) |
| Undo the statement to a savepoint, as READ COMMITTED does | Not built. Every statement would keep an undo log, and a loser would give up its row and need precedence to get it back. A duplicate key under a savepoint is also `40001` at this level |
| **Forget the statement's reads, keep its locks, move the snapshot, and run it again** | Chosen. It sends nothing unless a race is lost, and cannot lose one row twice |

It is the same read refresh as before, so no step of the protocol is new: the earlier statements' reads are checked, and the locks are confirmed.
The planted bug `forget-earlier-statements-reads` leaves out that check.

It does not cover a statement that has changed a row already, a cursor, a statement inside a function, or a transaction whose reads take over 16 KiB to list.
`./dev known-bugs a_statement_that_has_changed a_locking_cursor a_merge` shows all four.

## A new column that rewrites its table

Twenty-four clients sent six forms of transfer while both of their tables gained four columns each. Transfers at the default level got `40001`, even the plain one of two updates and an insert.
They had waited at the gate with a snapshot that could not read the new storage, and nothing tried to move it. Now that is tried.
Beside six new columns, four of them rewrites, none of 17,409 transfers in five forms then failed. Of 3,575 that first look up their key in `transfers`, 11 did.

A named level still gets `40001`, where PostgreSQL shows it an empty table. So does a transaction that *reads* the table during the rewrite and then writes: its read was of storage that nobody writes any more.
To make such readers wait would hold up audits. To check the read in the new storage needs the moment of the rewrite, which the catalog does not keep.
`./dev known-bugs a_reader_during` shows that, and the same beside a `LOCK`.

## Nested BETWEEN

`BETWEEN` bound its subject twice, so 17 nested ones resolved 262,000 operators. A subject that has a type and no effects is now bound once, and copied. The plan is as large as before, and counts against the same limit.
A hundred such statements had taken over 120 s on a loaded machine, and now took 71.
