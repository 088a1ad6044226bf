# K2. One node was dead and nothing committed, since another had just returned

Status: mended, from cluster version 7

**Who found it.** A check of release 0.4.0 on real processes. The audit of that release showed that it stops the oracles too.

**How it showed.** Stop a node for 7 s, start it, and kill another 0.3 s later. Nothing committed until that one returned, or `vouch` was run. Release 0.3.0 served.

**Cause.** The first node had been demoted, and only a leader could promote it. That waited for it to catch up, and then for three ticks. With one of the two voters gone there could be no leader.

**Fix.** A leader promotes a member as soon as it answers. With no leader, the voter that is left and the demoted member [reinstate](../reinstatement.md) it by themselves, once a register outside the group says so.
A demoted member of three that restarts needs only one voter's answer.

**Cost.** A new message and a new record, which wait for version 7. A replica that restarts beside a demoted member first hears from most nodes of the other role.
If an oracle and a data node are both lost before a promotion, the group still waits for one of them or for `vouch`; the journal entry shows why no safe rule avoids that.

**Test.** `demotions` in `multiraft` and `reinstatements` in `node`, and `tests/known-bugs/cases/demotion.py` on real processes. The planted bugs are `promote-once-caught-up`, `reinstate-off-the-register`,
`restart-without-the-register`, `register-with-most-keepers` and `tell-no-new-keeper`.
