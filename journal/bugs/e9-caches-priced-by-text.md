# E9. Caches that were priced by their text, or not at all, ran coordinators out of memory

Status: mended

**How it showed.** A hundred statements of 500 bytes left 50 MB of plan each. The catalogs of 400,000 columns were kept for each
search path. Thirty-two short queries parsed one large view at once.

**Cause.** A plan was priced by its text, and the rows of the catalogs not at all. Nothing bounded how many stored texts were
parsed at once.

**Fix.** A plan is priced by what making it allocated, and is not kept if there is no room. A thread keeps at most 96 MiB of
catalog rows, and making them can be paused and stopped. Stored texts of over 32 KiB are parsed one at a time.

**Test.** `greedy::the_huge_plans_of_short_statements_are_not_all_kept`.

**Cost.** Huge plans, and catalog relations of over 64 MiB, are made again for each statement.
