# J7. A sequence repeated a number that an error had shown

Status: mended

**Found by.** A tester of races.

**How it showed.** A serial insert that met a row with its number failed with that same number for ever.

**Cause.** A blind transaction that fails gives its numbers back, so its error must not be shown. Only one of the two callers of
`SpeculationState::after` knew that.

**Fix.** The guard is in `after` itself.

**Test.** `testing/sim/tests/waits/retries.rs`: `a_number_that_an_error_has_shown_is_not_drawn_again`.

**Cost.** A numbered transfer that breaks a constraint is run once more, in the ordinary way.
