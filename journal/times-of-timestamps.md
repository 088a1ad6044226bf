# The time of day of a timestamp

Timestamps were printed as dates, and dates were read as timestamps. But a new primary starts at its predecessor's ceiling, up to 2 s ahead of the clock, and leads add up: five failovers gave over 8 s.
So `recover` [named a time that was too late](bugs/carried-2-recover-named-a-time-that-was-too-late.md), and a read as of a time [lacked commits](bugs/seams-15-a-read-as-of-a-time-lacked-earlier-commits.md).
The options were judged on paper, and only the last two were built.

| option | verdict |
|---|---|
| a new primary waits until its clock has passed the ceiling | There would be no lead, but every failover would stop commits for up to 2 s more. |
| timestamps stand still until the clock has caught up | Leases and retention are counted in timestamps, and rely on their moving. |
| work back from the present lead, since timestamps never run more than a tenth slow | It needs no record, and is safe for `recover`. But it is too early by a ninth of the age, which is minutes for a replica that fell behind hours ago. |
| log the wall clock with each ceiling | That is a record each second, to be kept for as long as any history is. |
| a lead in each `Succession` | Shards store those too, so three formats would change. It would miss the leaps that shards' new leaders ask for, which add up to a second. |
| **a record at each leap** | A lead shrinks at a known rate, so one record gives the time of every timestamp until the next leap. |
| **assume the longest leap for each succession that has no record** | Shards log every succession from version 8 on. This keeps `recover` safe before an upgrade is finalized, and when the last oracle has missed failovers. It cannot serve the other direction, where it would show commits from after the time. |

The record must be logged before any later decision. `testing/model/src/calendar.rs` shows that, and that a record must have the whole lead and not only the last leap.

## Wrong clocks

A primary whose clock is a day behind would see a lead of a day, and every recent time would then be "in the future". So a lead that exceeds the known leaps by over three minutes is not believed.
A smaller error of the primary's clock is taken at its word. Timestamps that are *behind* the clock, as after a long outage, are not corrected: their times are too early, which is the safe side for `recover`.

## What is not converted

A change feed's commit times are still its timestamps. The oracles keep 1,024 leads, and take an earlier timestamp as it reads.
