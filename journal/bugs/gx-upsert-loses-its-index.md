# An upsert no longer found its index, after an upgrade or a load

Status: mended

**Found by.** A tester of the operator's tools, who had not written the code.

**How it showed.** `ON CONFLICT (nvl(address, ''))` got `42P10`, where `address` has a domain and 0.4.0 had made the index. So did a cast to a domain that has a length, once its dump was loaded.
A generated column that 0.4.0 had made on such a function neither rounded nor checked its domain.

**Cause.** A polymorphic call now carries its arguments' domains, and an old one does not. A dump repeats a domain's length inside a cast to it. Expressions were compared node by node.

**Fix.** `ON CONFLICT` compares them without those additions (`types/src/expr/written.rs`). `REINDEX` binds an index's old calls again, and a write those of a generated column.

**Cost.** No query uses such an index until then. If the call also has a literal, as here, the index must be made again, since 0.4.0 did not store whether that had a cast. A check or a default keeps its old call.

**Test.** `./dev known-bugs an_upsert_finds an_old_generated`.
