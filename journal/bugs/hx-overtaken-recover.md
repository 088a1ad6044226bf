# A `recover` that another had overtaken claimed a rollback that it never made

Status: mended

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** One run waited at its second question while another finished with `--keep-later`. It then stopped the cluster again, and said that it was as it had been at the cut.

**Cause.** It took the operator's earlier word as leave to raise a new fence, and returned what was agreed, not what was done.

**Fix.** A run that finds the fence lifted helps the nodes back, and reports what the new incarnation has discarded.

**Test.** `reckoning::a_run_that_another_has_overtaken_says_what_that_one_did`, with a planted bug.

**Cost.** None.
