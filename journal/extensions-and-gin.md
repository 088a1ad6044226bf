# Extensions and GIN indexes

## Extensions

Their functions are in the one library, under names such as `pgcrypto.digest` that no SQL can spell. The binder maps a call to one only if the extension is in sight.
So a schema that defines its own `uuid_generate_v4` is not disturbed, and a stored call still travels as a fingerprint.

`citext` is a variant of `Value`, since keys, hashes and sorts go by the value alone. Its key is its lower case, so unique indexes and joins needed no change.

One wrong step: a default operand was built with `Expr::cast`, which looks in the library. Inside the library's own lazy initialiser that is a deadlock.

## What an entry is

A 64-bit hash of a term, then the row's key. Every row that is found is checked again, so a collision costs one fetch. `jsonb_ops` keeps paths as `jsonb_path_ops` does,
and adds only the names that `?` finds. That is more selective than PostgreSQL's, which keeps keys and values apart.

## How a search picks its terms

There are no statistics, and a plan serves every value of its parameters.

| option | verdict |
|---|---|
| Read every term's list, and intersect | One common trigram makes a search as costly as the table, and can fail for memory where a scan would not. |
| Read one term's list, chosen blindly | Bounded memory, but `{"status": "ok", "id": 7}` reads either one row or nearly all. |
| **Read all lists side by side, in doubling pages, until enough have ended** | Chosen. It costs about twice the rarest list for each term, and falls back to the next best plan past a bound. |

These were compared by reasoning, and not measured.
