# B2. A late copy of a committed write hid its credit from the next leader

Status: mended

**How it showed.** A transfer had committed, and its credit waited in the log behind an undecided addition. A late copy
of the request arrived, and the lead was handed over. The successor showed the debit without the credit, and then
panicked.

**Cause.** A participant is forgotten when it finishes, but its addition stays in the log as prepared until it is
folded. The late copy began a new stay under the same name. The successor inherited the prepared part, and laid the
bequeathed stay over it.

**Fix.** A leader counts the committed additions that it has yet to store, and begins no new stay for their
transactions. So a name never stands for both a logged part and a running stay, in a bequest, in a split or in a spill.

**Test.** `handovers::a_late_copy_of_a_write_hides_no_committed_addition_from_a_successor` and
`handovers::nor_does_it_stop_the_successor`.

**Cost.** Two changes to a hash table for each addition.
