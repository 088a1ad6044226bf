# F2. A foreign key's action ran with the rights of whoever changed the parent

Status: mended

**How it showed.** A role with only `REFERENCES` gave its own table a default that called `setval`, and `ON DELETE SET DEFAULT`. A
superuser's `DELETE` of the parent then reset a sequence that the role could not touch.

**Cause.** The action's write was evaluated like any other of the session's.

**Fix.** The action's `Run` names the child's present owner, and every service that looks at the current role goes by that:
sequences, `current_user`, the privilege functions and `check_index`. `set_config` is refused there, since the session is somebody
else's. The other stored expressions were looked at too. Those of indexes and generated columns are immutable, and a `CHECK` can
have no effects. A default in a plain write and the functions in a view run as the caller, as in PostgreSQL.

**Test.** `tests/sql/postgres/action_rights.slt`.
