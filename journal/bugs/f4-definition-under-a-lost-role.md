# F4. A definition under SET ROLE committed after that membership was revoked

Status: mended

**How it showed.** A GRANT that had waited for a lock gave its author the table, a second after the revocation.

**Cause.** The session's roles were checked when the statement began, and its warrant began only when it was worked out. A
revocation in between was missed by both.

**Fix.** The roles are checked in the very catalog from which the definition is worked out and its warrant is made.

**Test.** `a_definition_that_has_waited_is_not_made_as_a_role_that_the_session_has_lost`, in
`crates/sim/tests/rules/privileges.rs`.
