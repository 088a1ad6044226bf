# A14. Of oracles that differed in `--longest-snapshot`, the shortest could count

Status: mended

**How it showed.** An open transaction got `72000` after the shortest of the three limits, where docs/developing/history.md says the longest.

**Cause.** A coordinator went by whichever reckoner had answered last, and then told all three that it held nothing.

**Fix.** It keeps each reckoner's terms, tells each the oldest snapshot which that one still counts, and repeats as often as any asks.

**Test.** `oracles::of_oracles_that_differ_in_their_longest_snapshot_the_longest_counts`, with the planted bug `hold-by-any-reckoners-terms`.
