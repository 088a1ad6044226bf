# Dx. One row with many huge numbers in `jsonb` made every dump fail

Status: mended

**How it showed.** A row of twelve `jsonb` columns, each with ten `1e131071`, was accepted. Then `COPY TO` and `pg_dump` got `an expression is too costly to evaluate`.

**Found by.** A tester of dumps, who had not written the code.

**Cause.** [The bound on a row's numbers](dx-long-array-stopped-every-dump.md) left out `jsonb`, which is stored as its text. But a scan parses that text, at a cost that is the square of each number's digits.

**Fix.** Those numbers count towards the same bound (`value/src/row/limits.rs`).

**Test.** `a_row_whose_documents_could_not_be_parsed_is_refused`, in the same file.

**Cost.** A row with more than some 20 numbers of the greatest length gets `54000`, and one that is stored already may have to be made smaller before it can be dumped. A write of a row of over 8 KiB reads through its `jsonb` once more.
