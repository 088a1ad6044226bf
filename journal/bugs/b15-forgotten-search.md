# B15. SERIALIZABLE forgot a search for children at ROLLBACK TO

Status: mended

**How it showed.** A trial `DELETE` found that a parent had no child, and was rolled back to a savepoint. The
transaction recorded that, while another added a child. Both committed.

**Cause.** Such a search reads at a later timestamp and is not noted, since the parent's lock stands for it. The
rollback released the lock. The actions of foreign keys, and the validation of a new constraint, had the same gap.

**Fix.** Under a savepoint, all that such a search reads or changes is noted with that savepoint, and joins the read set
if it is rolled back to.

**Test.** `serializable::what_was_learned_under_a_savepoint_counts_as_read_after_the_rollback`.
