# B19. A handover that began during a split's cut failed transactions

Status: mended

**How it showed.** A transaction that held a row got `40001`, when the source of a split was stopped gently during the
cut.

**Cause.** During the cut the source has no leader, and so had nothing to bequeath. Afterwards the heir's share of the
locks is only in the source's memory, and then in that of the heir's leader while it logs its inheritance.

**Fix.** A handover waits for its state machine to be ready. A source is not from the start of its cut until the heir
has acknowledged, and an heir is not while it logs that it inherits.

**Test.** `splits::faults::a_handover_that_begins_during_the_cut_fails_no_transaction`, for either side at twelve
moments.

**Cost.** A handover may start later, by 2 s at most if the heir does not answer.
