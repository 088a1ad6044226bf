# A13. If a newcomer and another oracle died during a replacement, both removals were refused

Status: mended

**How it showed.** Each `node remove` said to replace the other oracle first.

**Cause.** No oracle could be replaced while another was down, and only the newcomer could be while a replacement was under way.

**Fix.** Both refusals name the way out: `node undrain` of the oracle that was leaving, and then `node remove` of the dead one. To let the newcomer be
replaced was tried, and never ends: its successor votes only once every voter has answered it.

**Test.** `oracles::a_replacement_that_two_deaths_have_stalled_says_how_to_go_on`, with the planted bug `name-no-way-out-of-a-replacement`.
