# A17. `recover` from a copy that had just installed a snapshot panicked at every start

Status: mended

**How it showed.** The last copy of a shard had only just been sent a snapshot. Its first leader inherited a prepared addition that the row already showed, and died.

**Cause.** Rows are written as each command is applied, but prepared parts are saved only ten times a second. A snapshot had the rows of the moment at which it was sent, and the
parts of the last save. Only the entries in between bring the two together, and this copy never got those.

**Fix.** A shipment's view is frozen straight after a save (`replica/src/group/ship.rs`).

**Test.** `fresh_copy::recover_goes_on_from_a_copy_that_has_just_installed_a_snapshot`.
