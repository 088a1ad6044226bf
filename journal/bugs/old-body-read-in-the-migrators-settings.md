# An old body's meaning depended on the settings of whoever migrated or dumped

Status: mended

**Found by** a tester of operators' tools. 0.4.0 has the first half in a wider form.

**How it showed.** A role that reads days first, in Tokyo, made its routines on 0.4.0.

1. `pay(source, target)` has `WHERE id = source AND d < '31/12/2099'`. After finalizing, a superuser with the default `DateStyle` adds a column `source`. `pay` then credits without debiting.
2. Once a dump is loaded, `'01/02/2027'::date` is 2 January, and `DELETE ... WHERE at < '2027-04-01'` reaches nine hours further.

**Cause.** 0.4.0 stored literals as they were typed, and each caller reads them. `keeping_bodies` bound such a body in the migrating session's settings, and took a failure to mean that nobody could call it.
Printing a body did the same. A dump gave the literal as typed, and a new body reads its literals once, in its maker's settings.

**Fix.**

1. Whatever binds a stored body for its names ignores the session's settings (`binder/src/any_style.rs`). It tries both orders of day and month in UTC. After an error that a zone can cause, it tries every named zone:
   an output may repeat its `GROUP BY` in only some. Rights played no part already.
2. A literal that depends on the zone, the order or the clock is printed as a cast from text (`binder/src/explicit/open_times.rs`), so the loaded body still leaves it to its caller.
   One that must repeat a constant is printed as that constant. A first attempt missed `ON CONFLICT ... WHERE`, whose index is not looked for until it runs. A body that is written anew before finalizing gets no casts, which a coordinator of 0.4.0 would refuse in an index.

Binding without reading the literals was not chosen: `GROUP BY` and `ON CONFLICT` compare their values.

**Tests.** `a_migration_keeps_a_body_that_its_own_settings_cannot_read`, the same `_before_finalize`, and `a_dump_leaves_an_old_bodys_times_to_its_callers`, on folders that 0.4.0 wrote. All three fail without the fix.

**Cost.** `pg_get_functiondef` shows those casts, and a loaded body reads its text as it runs. An old body that fails for everybody with `22008`, `42803` or `42P10`, and has a digit in a literal, is bound up to 1,200 times by each definition, until it is dropped.

## What remains

- A time inside a row's literal, as in `'(1,01/02/2027)'::term`, is still dumped as typed, and read in the loader's settings. A cast from text would hide it from `ALTER TYPE`, which must know of such literals.
  `a_dump_leaves_a_time_in_an_old_bodys_row_literal_to_its_callers` is expected to fail.
- So is one literal that is read as two types at once, as in `'01/02/2027' IN (day, note)`.
- A body that binds only under an offset which no named zone has is still taken for broken.

## The row's literal, in 0.5.0

It is now printed as a cast from text too. A later `ALTER TYPE` then fails the loaded body loudly, as in PostgreSQL, which beats a wrong date.
The first attempt still gave 2 January: `text::term` ignored `DateStyle` unless the row also had a `timestamptz` or an interval. That was a wrong answer of its own, in any query, and `tests/sql/postgres/row_input_dates.slt` pins its fix.
