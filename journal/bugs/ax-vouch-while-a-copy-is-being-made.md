# Ax. After a power cut, `vouch --all` gave up if a copy was being made

Status: mended

**How it showed.** One machine did not return, and nothing was lost. Yet `vouch --all` failed, or asked for `recover`, if an heir was being founded, if a
voter was half way through a snapshot, or if a new oracle had just been given its seat. The simulator's fault `blackout` found the last of these.
Seed 1799148913287973 of `98c9b19` was the second: one voter died for good just as another, half way through a snapshot, had crashed.

**Cause.** The analysis behind `status`, `vouch` and `recover` took each for a group that was short of copies, or whose state was not yet clear.

**Fix.** (`placement/src/diagnosis/prognosis.rs`, `replica/src/group/restart.rs`)

- An heir that is being founded holds nothing, and is not waited for. The split is called off once the missing node is given up.
- A replica with half a snapshot still has its log, and votes by that. It can be vouched for, provided that a voter which answers has as good a log, and so can lead.
- An oracle that has started and holds no replica is not waited for. It may hear of its seat only from the map's next leader.

**Test.** `power_cuts::one_command_does_though_an_heir_was_being_founded` and `…_a_copy_was_half_installed`;
`last_copy::one_command_does_though_a_new_oracle_has_yet_to_hear_of_its_seat`, in `node`.

**Cost.** A replica's status has two more fields.
