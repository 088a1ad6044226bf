# Letter case beyond ASCII, and collations

## The problem

Every database had the locale C, so `lower('É')` was `É`, and a unique index on `lower(email)` admitted
both `josé` and `JOSÉ`. A PostgreSQL that holds UTF-8 is nearly always made with a UTF-8 locale, and
refuses the second. The target is C.UTF-8: Unicode's cases and classes, with text still ordered by bytes.

Results are stored, in indexes and generated columns, and checks have been validated with them. So a
database that exists must keep its rules, and the new rules must never drift.

## Where the rules come from

| option | verdict |
|---|---|
| Rust's `char::to_lowercase` | Full mappings (`ß` to `SS`), where PostgreSQL uses glibc's one-to-one ones. It changes with the compiler. |
| `icu_casemap`, or `regex-syntax`'s tables, pinned | Not built. Their Unicode is later than the 14.0 of glibc 2.36, and glibc's classes are its own: `[[:alpha:]]` holds every digit beyond ASCII, and a no-break space is no space. A pin would also hold back the regex library. |
| The host's `towlower` | Nodes with different libcs would disagree about an index. |
| **A table, printed by PostgreSQL 15** | Chosen. 53 kB: six classes and two mappings. |

Over all 1,112,063 characters, `graph` is `print` less `space`, `punct` is `graph` less `alnum`, and
`blank`, `digit` and `xdigit` are ASCII's. Tests hold hashes that PostgreSQL computed of every mapping and class.
A PostgreSQL on a later glibc will differ on letters added after Unicode 14.

## How a function learns its locale

Stored expressions name a function by its fingerprint. Those that exist stay the ASCII ones, and each
that is declared `with locale` gains a twin under a new fingerprint. The binder picks one. Nothing stored is
rewritten, and shards need not know a database's locale. An extra operand would have changed the
arity of stored calls.

The binder derives collations as PostgreSQL does. A definition keeps each `COLLATE` as a mark, and marks a
constant `name`, so that both are printed back.

## Regular expressions

Unicode's `\w` has 761 ranges, and a pattern may compile to 1 MiB, which `[\w.]{1,64}@[\w.-]{1,255}` would have to
share among 319 copies. That was not built. Instead each character of the text is replaced by the first that the
pattern cannot tell from it, of the same length in UTF-8, and a class lists only those: three for a lone `\w`.
ASCII text is not copied.

A DFA cannot see a word boundary beside a character of several bytes. It gives up there, and the NFA is
simulated. Only a pattern with a boundary, on text beyond ASCII, pays for that. Giving each representative
ASCII word bytes at both ends would have kept the DFA, but an unanchored search could then start inside one.

12,954 random patterns, on eight texts each, gave the same answers as PostgreSQL.

## The first databases have no row

`postgres` and `ledgerline` are stored only once they are altered, so an absent row cannot tell an old cluster from a new one.

- Storing their rows at the first login or definition adds a commit that can conflict or fail, and cannot
  tell an old cluster that is still empty from a new one.
- A folder's format is no guide, since new nodes join old clusters.
- **Chosen:** the cluster map's `established` flag has a third value, set by a new command. The first two are encoded as the
  `bool` was. Coordinators already wait for that flag before they serve.

## Wrong guesses

- That `ALTER COLUMN .. TYPE text COLLATE ..` was already safe, since it binds indexes and checks again. Indexes were
  rebuilt, but checks were validated only if the *type* changed. Comparing with PostgreSQL found it.
- That a quoted literal has the default collation. It has its parameter's, so `obj_description(oid, 'pg_class')` is collated as C.

## What still differs

Comparing columns of two different collations was at first answered by bytes, as either collation would answer. That let a
query pass here which fails on PostgreSQL, so it now gives 42P22, and sorting or grouping by such a mix gives 42P21.
The 42P22 comes when the statement is bound, not when the first row reaches it.
