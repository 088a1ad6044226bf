# The way back stopped for good at a commit that PostgreSQL could not apply

Status: mended

**Found by** a tester of imports, as moving-12.

**How it showed.** After `TRUNCATE ... CASCADE` reached a partitioned child, or after an indexed value of 3,200 bytes, the source's subscription failed for ever.

**Cause.** PostgreSQL's subscriber cannot truncate a parent unless its partitioned child is named, and its index entries end at 2,704 bytes.

**Fix.** While there is a way back, a trigger refuses such a `TRUNCATE`, and a check refuses such an entry. Two siblings rule out the way back beforehand: a domain that is `NOT VALID`, and a check or an index whose function needs a search path.

**Cost.** The cutover reads each table that has an index of unbounded width, before the pause. The checks are added during the pause. An insert kept its route.

**Test.** `import_stalls::the_cluster_refuses_what_the_way_back_could_not_apply`, and `check_names_rows_that_need_the_sources_collation_and_functions_that_need_its_path`, in `tests/known-bugs/cases`.
