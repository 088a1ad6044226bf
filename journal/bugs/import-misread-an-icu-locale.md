# An import gave an ICU database the locale C

Status: mended

**Found by** a tester of imports, as moving-8.

**How it showed.** `lower()` missed a row, and its unique index admitted a duplicate.

**Cause.** The locale was chosen by `datctype`, which ICU overrides.

**Fix.** The source is asked for `lower('É')`. `check` also compares the cases of several letters on both sides, and names those that differ.

**Cost.** None.

**Test.** `import_settings::an_import_carries_the_servers_settings_and_locale_and_not_its_own_roles`, in `tests/known-bugs/cases`.
