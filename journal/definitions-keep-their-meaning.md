# Definitions that are kept as text keep their meaning, and so do their dumps

## The problem

A `BEGIN ATOMIC` body was [bound anew at each call](bugs/g5-standard-body-bound-anew.md). Views were not, but both were [printed by guesswork](bugs/h3-dump-means-something-else.md).
Tests that compared the text of two dumps could see neither.

## What to store

None of the rejected options was built, so none has numbers.

| option | verdict |
|---|---|
| the bound algebra | It has defaults, views and the layout of rows copied in, so nearly every change of schema would have to edit it. It would become a stored format, and cannot be printed as SQL. |
| a text with everything spelled out, written anew by each definition | It needs no new format. But each definition would bind every body for ever, and two that run side by side could together change a meaning. Kept only for clusters below version 7. |
| **the text, and what each name meant** | Chosen. Views already worked so, and the two now share that code. |

Views refuse the renaming of a function or a type that they spell. Bodies could not be made to: 0.4.0 allowed it. So their bindings also list routines, extensions, constraints and fields.

## Bodies that 0.4.0 stored

| option | verdict |
|---|---|
| bind them when the upgrade is finalized | It misses a backup that is restored later, and leaves the bug in place until then. |
| bind them as a catalog is loaded | The meaning would depend on when a coordinator started. |
| **bind them at the start of each definition** | Chosen. Nothing else can change a meaning. |

A definition stores the bindings of its own role's routines, and of any whose meaning it would change. Storing all would let any role lock every old routine.
Nothing can tell whether a column that 0.4.0 added has already taken a parameter's place, so such a body keeps the meaning that it had at the upgrade.

## How to print

| option | verdict |
|---|---|
| edit the text in place | The grammar gives no end for an expression, and `OPERATOR()` binds otherwise than `=`, so parentheses cannot be placed. Kept for relations, types and literals. |
| store each choice with the definition | Views of earlier releases have none. |
| **bind it again, note the choices, and print the tree** | Chosen. A text that needs no change stays as it was written. |

`IS DISTINCT FROM` and `NULLIF` have no place for a schema. They are printed through arrays, whose elements are compared as their type says on any path.

## What the search found

Its first 100 seeds compared about 2,000 views and routines, and 32 seeds failed. Nearly all were one old bug, [in choosing among overloads for domains](bugs/jx-overloads-for-domains.md).

A wrong guess: that the search compared the tables after each procedure. That query was in error on both servers alike, so they agreed. It now fails if that query does.

Forty definitions that were written to be awkward then found what it did not draw: an extension's function beside a user's of its name, a join with an alias, and a variadic call beside a later overload. It now draws those.
Running its histories on folders that 0.4.0 had begun found two more: an old body led a caller past a closed schema to a namesake, and its dump did not wait for the key that it needed.

## What has no spelling

Two calls cannot be printed so that they mean the same, once a later overload is in the same schema: a polymorphic function's, if the new one takes just the argument's type,
and one that leaves out an argument, if the new one takes just the others. Casts, domains and named arguments do not help. So [the dump makes the overload later](bugs/hx-later-overload-spoils-a-dumped-call.md).
