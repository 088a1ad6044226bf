# Binding queries, and how we know the answers

## Outer values are slots

A correlated subquery could read outer columns by level and position, as in PostgreSQL. Then every
expression evaluator, the shards' included, needs a stack of rows, and every rewrite must shift
levels. Instead the binder gives each outer value a slot in the statement's one vector of
parameters, and the call's operands fill it. To a shard, `owner = o.id` is then `owner = $3`, and an
index serves it like any other.

A value that comes from two levels up is passed through the level between. That costs a slot, and
makes each subquery a function of its operands alone, so its answers can be remembered and its calls
run side by side. WITH queries are closed in the same way. It also makes the check for ungrouped
columns free: the operands are ordinary expressions of the outer query.

An aggregate belongs to the nearest query whose columns it reads, which is known only once its
arguments are bound. So it is bound where it stands, and if it read only outer columns, the slots
that it took are given back and it is bound again in its own query.

## What never reaches the planner

- **Grouping sets.** A UNION of one aggregation for each set reads the input up to 4,096 times, and
  is wrong if the input is volatile. We join the input to a list of the sets, and blank the keys that
  each leaves out. The join is an outer one, since the empty set has a row even when the input has none.
- **A WITH query that is read once** and has no effects is put in its place, by PostgreSQL's rule.
- **`ARRAY(query)`** is `array_agg`, and a row subquery is a scalar one that gives a record.
- **`(a, b) < (x, y)`** is spelled out, with `a <= x` beside it so that a page can start from a key.

## Bounds

The parser bounds the depth of a text, but `FROM a, b, c, ...`, a chain of WITH queries and a list of
windows are flat texts that make tall trees, and NOT MATERIALIZED can double a tree at each step. So
the binder counts the parts of a statement and measures the height of each query as it ends.

## Random queries

`./dev twin` puts generated queries to both databases. The hard part is to ask only what has one
answer. Anything that depends on the order of rows gets a total order; floats are multiples of a
quarter, so that sums are exact; averages are rounded; and numerics are compared without their
trailing zeros, since either of 1.0 and 1.00 may stand for a group. (The scale of each operation is
checked in `value`.) Whether a division by zero is reached depends on the plan, so few queries may
divide by zero, and where only one side fails the query is counted as not judged.

The generator was first run with PostgreSQL on both sides, one of them with hash joins, hash
aggregation and sequential scans switched off: 30,800 queries, no difference. More than half of those
returned no rows, so tables were made larger and conditions looser.

To see that it can fail, six bugs were planted in turn, and each got about 5,500 queries:

| bug | queries that differed |
|---|---|
| an OR makes a left join an inner one if either arm rejects nulls | 51 |
| NOT IN becomes an anti join | 18 |
| a limit sinks through a filter | 34 |
| `x <= column` is read as `column > x` | 14 |
| a RANGE offset ignores DESC | 27 |
| the empty grouping set has no row when the input has none | 45 |

Against Ledgerline it found no wrong rows. It found columns with the wrong names, and several cases
where a query had two faults and we reported the other one. It also found two bugs in PostgreSQL 15:
a `min`, `max` or `bool_and` under `FETCH FIRST ... WITH TIES` can fail with 21000, and grouping sets
over two columns of a view that are the same expression do not blank them separately. Neither is
generated any more, nor is a numeric NaN, which we refuse.

The last long run judged 105,487 queries, of which 2 differed. One met the second of those bugs. The
other had two right answers, `min` of `'a'` and `'a  '` as a char, and the generator was corrected.

Queries written by hand found two wrong answers that it had missed. `CASE random() WHEN ...` drew
once for each arm; the generator has nothing volatile. And with `GROUPING SETS (a + 1, a)` in a
subquery, lifting the literal out of the output `a + 1` made it a function of the wrong key; the
generator's sets have only plain columns. Both are now in `tests/sql`.
