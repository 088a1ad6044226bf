# An old standard body asked its caller for USAGE on its schemas

Status: mended

**Found by.** A tester of the operator's tools, who had not written the code.

**How it showed.** Before an upgrade was finalized, a plain role got `42501` from a body that PostgreSQL lets it call.

**Cause.** A body with no bindings looks its names up as it runs, and the caller answered for that. A definition that wrote the body anew could add a schema to it.

**Fix.** The caller needs no schema that the body's owner may use. That is the condition on which the body would be given its bindings.

**Cost.** None.

**Test.** `./dev known-bugs an_old_bodys_caller`.
