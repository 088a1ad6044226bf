# A role could read history from before its grant or its membership

Status: mended

**Found by** a tester of privileges (rights-1, rights-2).

**How it showed.** In an old snapshot, a role read a card number that had been masked before it was given access. It called a `STABLE` function from `CREATE TABLE AS`, or gave a view or a `SECURITY DEFINER` function to a group that it had just joined.

**Cause.** The check against the snapshot's privileges was a second call, which one of the two ways of admitting a statement did not make. And a definition was judged by today's memberships alone, though what it defines then reads the snapshot with its owner's rights.

**Fix.** `authorize` makes both checks. A definition in an old snapshot is worked out a second time without the memberships that its author has gained since, and must be allowed then too.
Two siblings needed no definition in the old snapshot: a view, and a cascade's child, that had been given to the group in another transaction. Each now counts with the owner that it had at the snapshot.

**Cost.** Such a definition gets `40001` in an ordinary transaction that has read something before the grant. So does a cascade with triggers, if its child has changed owners since the snapshot.

**Test.** The two cases of harm `hole` in `tests/known-bugs/cases/lent_snapshots.py`.
