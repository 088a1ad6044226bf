# Numbered transfers stayed slow after a stall

Status: mended

**Found by** a tester of limits (limits-2).

**How it showed.** After two oracles froze for 2 s, `ledger` at 70% of its capacity fell to a fifth, and stayed there.

**Cause.** The share of backdated locks that is refused grows with the number of transactions under way, and nothing bounded that. Those that timed out in the stall were tried again by speculation, which joins no wave, and so ended on the plain route.

**Fix.** Each thread bounds its numbered transactions, and lowers the bound as refusals rise. One that has timed out, or was aborted in a stall, follows its templates again.

**Cost.** [Doors](../doors.md) has the figures.

**Test.** `doors::few_numbered_transfers_draw_in_vain_however_many_clients_send_them`, and `ledger_transfers_at_seven_tenths_of_capacity_recover_from_a_stall` in `tests/known-bugs/cases/backlogs.py`.
