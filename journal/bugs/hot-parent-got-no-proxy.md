# A hot parent might never get a proxy

Status: mended

**Found by** the stories of proxies, [in other orders](../shuffled-stories.md).

**How it showed.** In a fifth of the orders, every child went on locking its parent itself. No answer was wrong.

**Cause.** A proxy's lock is backdated by 200 to 400 ms. A leader remembered only 12 generations of releases, which under load is 220 ms, and refused whatever was older. Each refusal was a release too.
A first guess, that the stories only waited too little, was wrong: no proxy came in a whole second.

**Fix.** A leader remembers 24 generations.

**Cost.** Up to 3 MiB of keys for a busy shard, where it was 1.5.

**Test.** `steady_releases_of_other_rows_bar_no_lock_that_a_spare_ticket_backdates`.
