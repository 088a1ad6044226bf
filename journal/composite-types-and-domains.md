# Composite types and domains

Ledger schemas use both, and PL/pgSQL needs row types. `Value` is 32 bytes and `Type` is a `Copy` word that shards understand without a catalog. Neither could grow.

## Where a domain lives

| option | verdict |
|---|---|
| A `Type::Domain(oid)` | Every operator, cast and key would have to ask the catalog for the base type, and shards have none. |
| A third field beside each type and modifier | Right, but it must be threaded through every column, subquery and set operation. |
| **A negative modifier** | Chosen. PostgreSQL keeps a domain through just the expressions that keep a `typmod`, and a domain has no `typmod` of its own. |

## Where its constraints are checked

The first plan was to copy them into the table's checks. That fires a `NOT VALID` constraint on updates of other columns, and does nothing for casts.
So they are *guards* inside the expression that makes the value, as in PostgreSQL. The expression stays pure, and goes to the shard as any other.
A guard reads a `Subject` rather than a copy of the value's expression, so that `random()::amount` draws once.

Each column keeps its guarded default. `ALTER DOMAIN` therefore changes the tables too, and the usual fence fails plans that have the old guards. No new locking was needed.

## Composite values

They are the records that there already were, which carry their fields' names and types. So they are printed and sent with no catalog, and no format changed.
The price is that a type's fields cannot change while a table stores it. That is refused with 0A000. Rewriting those tables would lift the limit.

## Bit strings and NaN

A bit string is the text of its digits, which sorts as PostgreSQL's does. It takes eight times the room, which does not matter for the flags that schemas keep in one.
NaN is a numeric with a scale of -1. An addition that gives NaN is never reserved in escrow, since it could not be taken back.
