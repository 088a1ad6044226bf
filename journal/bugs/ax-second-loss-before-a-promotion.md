# AX. A shard with two sound copies waits, if a voter is lost before a promotion

Status: mended, but for [a window that no safe rule closes](../demotion.md#why-some-window-must-remain)

**How it showed.** On real processes: stop a data node for 7 s, start it, and kill another within a second. Nothing committed until that one returned, or `vouch` was run. Release 0.3.0 served.
Simulator seeds 2015 and 1584 (with `harry-split`) ended with "the healed cluster does not replace its dead".

**Causes.** There were four. The first guess, that the seeds showed only the price of demotion, was wrong: in both the simulated operator had vouched, in vain.

| cause | mend |
|---|---|
| A promotion waited until the member had kept up for a lap, and then took a tick for each of three steps. | It begins at the member's first answer, and each step follows the last one's commit. |
| Seed 2015. The dead leader's last entries had reached the demoted member alone. That refused the voter its vote, and could not stand itself. | On an operator's word it stands too. |
| Seed 1584. A newcomer was taking the demoted member's place, and reinstating refused every such configuration. | An announced swap is dropped. A joint one becomes a joint swap of the newcomer for the demoted member. |
| `may-stop` took the demoted from the oracles' reports, which may be a second old, and overlooked a link that was still silent. Readiness ignored votes. | It asks the leaders, and refuses while a needed link is cut. A demoted replica says that it waits. |

**Tests.** `demotions` in `multiraft` has a story for each of the first three, and `zones` in `node` two for the last. The planted bug is `promote-once-caught-up`.
