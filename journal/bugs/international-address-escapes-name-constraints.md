# An international email address escapes its authority's name constraints

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-8).

**How it showed.** A client logged in with an `SmtpUTF8Mailbox` name outside its authority's constraint on email addresses. PostgreSQL refuses it.

**Cause.** webpki does not hold that kind of name to the constraint.

**Fix.** Beneath an authority that constrains email addresses, a certificate with such a name is refused.

**Test.** `certificates::an_international_address_is_held_to_its_authoritys_name_constraints`.

**Cost.** An address within the constraint is refused too, as an ASCII one already is.
