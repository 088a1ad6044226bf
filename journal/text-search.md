# Text search

**Problem.** Two of thirty real schemas that were tried have a `tsvector` column, filled by a trigger. Accepting only the type would have installed them, and failed their first insert.

- **Values are canonical text**, as for [jsonpath](jsonpath.md). A binary form would spare parsing a vector for each `@@`. We did not measure that, since a GIN index leaves few rows to check.
- **A query is a postfix list.** `plainto_tsquery` of a long text is as deep as it is long, and a tree would have needed a limit on depth.
- **Stems come from `rust-stemmers`**, pinned, since indexes hold them. Only English has its stop words here, so the other languages are refused.
- **The division into words is our own.** Unicode's word boundaries would split addresses, paths and `INV-2024-0001` otherwise than PostgreSQL does, and searches would silently change on moving.
- **GIN needed one new class of terms.** A query becomes "at least n of these lexemes", which the index already answered for trigrams. Terms are hashes, so a prefix rules nothing out.

## Checks, beside PostgreSQL 15

| input | statements | differed |
|---|---|---|
| random runs of words, digits and punctuation | 4,000 | 1: a host and a lone `/` is no URL. Mended |
| random queries, vectors, ranks and search-box texts | 4,800 | 0 |
| the stems of every word in our manual and journal | 880 | 0 |
