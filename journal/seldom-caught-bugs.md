# Planted bugs that the search seldom caught

## The problem

Any change of code reorders every seed, and the gate then searches up to 5,000 for each planted bug. Seven took hundreds or thousands.
So the gate was slow and could fail by chance, and the search was nearly blind to real bugs of those kinds.

A story stages some of them, so they could have been left out of the search. That would have left it as blind.

## What catches them now

| bug | first seed, before | why so seldom | change | seeds that catch it |
|---|---|---|---|---|
| `decline-too-soon` | 2,159 | Few debits rested on a credit that had only just been acknowledged. | In the sideshow `tills`, all do. | 4 of 7 |
| `leave-no-gap-for-changes` | 496 | A feed's commits were seldom decided in one batch. | In `feed`, four clients of one coordinator pay at once. | 3 of 13 |
| `abandon-child-unasked` | 392 | A drain had to meet the last moment of a split. | The fault `call-off-split` keeps the news from the parent. | 24 of 26 |
| `keep-the-log-of-what-was-undone` | 275 | One seed in fifty draws `feed`. | `feed` names it. | 11 of 16 |
| `keep-an-earlier-attempt` | 271 | A row had to be copied, deleted and collected between two attempts. | The fault `restart-split` waits for that, and the sideshow `moving-keys` never reuses a key. | 12 of 25 |
| `add-a-fold-twice` | 210 | Few reads met a round of folds. | `tills` reads a busy row again and again. | 8 of 9 |
| `reserve-an-amount-that-was-read` | 125 | It was one statement among dozens. | A fifth of the turns of `tills` begin with it. | 10 of 21 |

Ordinary seeds draw the new sideshows and faults too. The faults are drawn last, so each seed keeps those that it had.

## Wrong guesses

- Running `feed` with every seed seemed enough for `leave-no-gap-for-changes`. That caught it in none of 23.
- Tills and safes began in one table, and `reserve-an-amount-that-was-read` escaped 65 runs. An update that reads its own table is never reserved.
- Twice a high rate was false, since the seeds failed with nothing planted. `./dev sim --plant` does not check that, and `./dev planted` does.
  Once the new sideshow was wrong. And `feed` did not know that a rewrite [parks a unique value at null](rewrites-in-feeds.md#a-second-look).
  It now allows that as the first of a transaction's four changes to its three badges, and demands that no null is left.
