# E12. Arrays of `jsonb` travelled as text, and held both nodes for seconds

Status: mended

**How it showed.** Four queries for arrays of documents with very long numbers held up every other client.

**Cause.** A `jsonb` inside an array or a record was printed by one serving thread, and parsed by the other.

**Fix.** It travels as its parts, as a `jsonb` alone already did.

**Test.** `row::rare::tests::documents_in_an_array_travel_without_being_printed`.

**Cost.** The protocol between nodes changes: such a part has a new tag. Stored rows are as before.
