# F16. One role could take every connection, and so keep the superuser out

Status: mended

**How it showed.** A role opened sessions until it was refused. A superuser was then refused too, and could not revoke it.

**Cause.** No connection was kept back.

**Fix.** The last three of each coordinator are for superusers, as in PostgreSQL.

**Test.** `connections::a_superuser_gets_in_when_another_role_has_taken_every_seat_that_it_may` in the simulator.
