# EX. Cached plans kept old catalogs, and left their coordinator short of memory for good

Status: mended

**How it showed.** One session changed a large table's definition 900 times, with a new small query after each change. A coordinator with
256 MiB then held 583, and answered every large statement with `53200`, long after that session had stopped.

**Cause.** A plan refers to the whole catalog from which it was made. It stayed for as long as its statement was cached or prepared, and
only the plan itself was counted.

**Fix.** Whenever a coordinator loads a catalog, it drops the plans of those that it has forgotten (`sql/src/catalog/cache.rs`). It keeps the eight
latest of each database. The same session now leaves it under 100 MiB.

**Test.** `heavy::a_cached_plan_does_not_keep_an_old_catalog_for_ever`.

**Cost.** A transaction that outlasts eight changes of the catalog may plan its statements again.
