# Types and functions

## A value can show itself

A shard runs `format`, `||`, `array_agg` and `CHECK` messages with no catalog and no description of its
row. So every `Value` carries what its text needs: an array its type and bounds, a record its fields,
a `char(n)` its blanks, an enum its label beside its rank. `Value` is still 32 bytes.

The alternative for enums was to store the rank alone. Then every path that prints a value (results,
`COPY`, casts, JSON, error details, and all of those inside arrays) would have needed the catalog. The
price of ours is the label's bytes in each row and key, and that renaming a label has to rewrite them.

Going the other way, from text to an enum, does need the catalog. The binder passes the labels to an
ordinary function as a constant, so an `INSERT` with an enum parameter is still blind.

## Functions are declared where they are computed

There used to be an enum of functions, a `match` that computed them and another that listed their
signatures: three places for each of some thirty. That would not do for many hundreds of overloads.
Each is now one statement in `value/src/library`: a signature in SQL's notation, and a closure. The same
table resolves calls, fills `pg_proc` and prints stored expressions. A function travels and is stored as
a hash of its name and argument types, so adding one renumbers nothing.

A slip in a signature is found when the table is first used, not by the compiler. Any test finds it.

## Regular expressions

Rust's engines take the first alternative that matches, and PostgreSQL the longest match:
`substring('abcd' FROM 'a|ab|abc')` is `abc`. So one search finds where a match starts, and an anchored
one that sees every match finds where it ends. Patterns are translated, since the two syntaxes give
`\b`, `[[]` and `&&` different meanings. In 12,000 random calls, 6 differed from PostgreSQL, all in what
a repeated group captured (since mended: see `wrong-answers-in-expressions.md`). The second search was at first a simulation of the NFA, and took 6 s to replace
`a|a.*b` throughout 20,000 letters; it is now a lazy DFA whose steps are counted and bounded.
Lookaround and back references need a
backtracking engine, which cannot find the longest match, so they are allowed only in tests such as `~`.

## Floats

The platform's maths library could differ between two nodes. The `libm` crate is the same everywhere,
but gave `exp(1)` as 2.7182818284590455 and `ln(3)` as 1.0986122886681096, each one place off. `pxfm`
rounds correctly, and so agrees with PostgreSQL wherever the C library does too. (That one gives
`cbrt(27)` as 3.0000000000000004. We give 3.)

Rust prints the shortest digits that read back the same, even if reading them means breaking a tie.
PostgreSQL does not, so `5e22` is `4.9999999999999996e+22` there, and now here.

## Chains of operators

`pg_query` hands its tree over as protobuf, whose decoder stopped at 100 nested messages: about 46
operators in a chain. That limit is now off. The grammar's own, 10,000 messages, bounds the decoder's
stack, and a count of 500 levels in the parser bounds everything after it.

## How it was checked

Random calls, operators, casts, conditional forms, patterns, pictures, input texts, aggregates,
parameter inferences and binary round trips were put to PostgreSQL 15 and to a cluster, 6,000 of each,
comparing values, column names, types, modifiers and SQLSTATEs. That found the two points about floats
above, and some missing overloads. What still differs is in `docs/reference/sql.md`.
