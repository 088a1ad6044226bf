# A line of `--hba-file` that continues a comment admits clients

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-11).

**How it showed.** A comment ended with a backslash. PostgreSQL takes the next line for a part of it, and we took that line for a rule.

**Cause.** Each line was read by itself. Reading the two parsers side by side showed three more differences: `"all"` in quotes matched every address, `010.0.0.0/8` was read as decimal, and an IPv4 address could have an IPv6 mask.

**Fix.** Lines are joined as PostgreSQL joins them. To refuse such a file would have left the old rules in force on a reload, and those may admit the very client that the edit shuts out. The three other forms are refused.

**Test.** `certificates::a_rule_for_logins_that_continues_a_comment_admits_nobody`, also on PostgreSQL 15, and the unit tests of `pgwire/src/authentication/rules.rs`.

**Cost.** None.
