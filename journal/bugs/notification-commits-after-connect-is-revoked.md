# A notification commits after its sender has lost `CONNECT`

Status: mended

**Who found it.** A tester of access rules, on real processes (a lead).

**How it showed.** A transaction sent `NOTIFY`, lost the right to connect, and committed.

**Cause.** A commit judges again the permits that its writes rested on, and a notification had none.

**Fix.** A notification rests on a permit that needs only the session's roles and `CONNECT`.

**Test.** `lost_roles::a_notification_does_not_commit_after_its_sender_has_lost_the_right_to_connect`.

**Cost.** Such a commit is checked against the catalog, as any write's is.
