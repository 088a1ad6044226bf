# MX. In a large cluster, the console did not name the node that was down

Status: mended

**Found by** the gate, in the run in which [the tutorial failed](m8-remark-taken-for-a-row.md).

**How it showed.** With every disk over 90% full, the page of 1,000 nodes never showed the one that was down.

**Cause.** The page names the first ten nodes with anything amiss, in the order of their numbers.

**Fix.** It names the worst first.

**Test.** `a_thousand_nodes_fit_on_a_screen` in `tests/console/browse.py` gives every node a warning.
