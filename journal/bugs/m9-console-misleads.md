# M9. The console can mislead

Status: mended

**Found by** a tester of the console, in a browser.

**How it showed.** One waiter shows as "blocks 9 others", or with another holder's row. A holder that stops all transfers can show as blocking nobody. 1.05 s shows as a p99 of 2.5 s. Events bear the time of the next login. An outage is "mostly conflicts". A frozen coordinator's page says healthy for 12 s.

**Cause.** By reading: `console/activity.sql` and `assets/load.js`, in `crates/services/monitor`.

**Fix.** Each had a cause of its own:

| what | fix |
|---|---|
| waiters | They are counted by session, and each is shown with one pair of a blocker and its row. |
| a holder that blocked nobody | A young wait counts if its blocker is old. One look in 2,649 still fell between two tries, so the page keeps the look before. |
| latencies | Buckets are an eighth wide, and go in a message of version 7. Until then the page says "up to". |
| events | One that fell between two distant looks shows both their times. |
| errors | A `40001` is counted as a conflict only if it is one. |
| a frozen coordinator | The page says so once an answer is 3 s late. In Chromium that was 4.0 s after the freeze. |
| its own queries | They count as neither commits nor errors. |

**Test.** `tests/console/incidents.py`, which `./dev compat console` runs in Chromium.
