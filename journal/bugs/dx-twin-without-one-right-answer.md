# Dx. `twin` could fail in three more ways while Ledgerline was right

Status: no bug

**How it showed.** Long runs of `twin`, some with the odds bent towards windows, writes and mistakes, and a reading of its generator.

**Cause.**
- In `twin --seed 794238508805`, PostgreSQL 15.20 gave a row too many. It tested `coalesce(b.t, a.t) = a.t` also below the outer join of `a` and `b`, inside
  a nested loop over an index, so a row that failed it came back with nulls and passed. With index scans off it gives our answer.
- PostgreSQL cannot run some full joins. Where one was part of a write, Ledgerline wrote and PostgreSQL did not, and later queries read tables that differed.
- A full join can give both a row of nulls and no row for one side. `to_jsonb` tells them apart, and the `ORDER BY` did not. This was not seen, but can be drawn.

**Fix.** PostgreSQL answers with index and bitmap scans off; Ledgerline still uses its indexes. A round ends at a write that PostgreSQL cannot run, and
further rounds make up the number of queries. The `ORDER BY` has one more key where it needs it. No answer is compared more loosely.

**Test.** `twin` itself, with that seed.
