# F6. A stranger could test guesses at the first password offline

Status: mended

**How it showed.** Two connections, as `ledgerline` and as an unknown role, gave two salts. From those a guess could be confirmed
with no further login.

**Cause.** An unknown role's salt was an HMAC of its name under the superuser's verifier, which follows from the password and the
public salt.

**Fix.** `init` makes a random key for that, and keeps it on a second line of `superuser.scram`, so that it reaches every node
with the verifier. A node whose file lacks it uses its own private key.

**Test.** `security::clients::an_unknown_roles_salt_does_not_follow_from_the_first_password`.

**Cost.** `superuser.scram` has a second line.
