# Dx. The empty `"char"` had no byte in binary, and an array of `"char"` stayed one when cast to `text[]`

Status: mended

**How it showed.** A binary result or `COPY` gave `attidentity` and its like as no bytes, where a driver expects a zero. `ARRAY['1']::"char"[]::text[]::int[]` was `{49}`.

**Cause.** A `"char"` is held as text. The quick way of writing text took it too, and its array kept the type by which the next cast is chosen.

**Fix.** Both take the ordinary way.

**Test.** `the_empty_char_is_one_byte_in_binary_and_none_in_text`, and `tests/sql/postgres/idle_casts.slt`.
