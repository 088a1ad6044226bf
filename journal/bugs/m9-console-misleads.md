# M9. The console can mislead

Status: open

**Found by** a tester of the console, in a browser.

**How it shows.** One waiter shows as "blocks 9 others", or with another holder's row. A holder that stops all transfers can show as blocking nobody. 1.05 s shows as a p99 of 2.5 s. Events bear the time of the next login. An outage is "mostly conflicts". A frozen coordinator's page says healthy for 12 s.

**Cause.** By reading: `console/activity.sql` and `assets/load.js`, in `crates/services/monitor`.

**Fix.** None has been tried yet. 

**Test.** None yet.
