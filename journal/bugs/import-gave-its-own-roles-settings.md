# An import gave applications its own role's settings

Status: mended

**Found by** a tester of imports, as moving-7.

**How it showed.** An application dropped from SERIALIZABLE to READ COMMITTED. Another's text searches found nothing, with no warning.

**Cause.** The server's values were read in a session that had just set those variables, so a role's value passed for the server's. Only a short list of variables was read.

**Fix.** They are read after `RESET ALL`. A value that the role hides is read from the server's files and command line. Every setting outside a list of harmless categories is carried, or named.

**Cost.** `check` gives more warnings.

**Test.** `import_settings::an_import_carries_the_servers_settings_and_locale_and_not_its_own_roles`, in `tests/known-bugs/cases`.
