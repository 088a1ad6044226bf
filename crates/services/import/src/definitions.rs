//! Noticing that the source's schema has changed.
//!
//! A feed carries no DDL, and sends nothing for the rows that `ALTER ... TYPE ... USING` rewrites. So the
//! source's catalog is digested as the import begins, and compared while it runs and at the cutover.
//! Where maintenance such as `VACUUM FULL`, `REINDEX` and `TRUNCATE` leaves a catalog's rows alone,
//! their `xmin` is digested, which shows even a change that was changed back.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tokio_postgres::Client;

use crate::sql::{self, USER_SCHEMA, literal};
use crate::state::State;

const MOST_NAMED: usize = 5;
const INSERT_ROWS: usize = 1000;

/// Each object of the source, with a digest of its definition.
#[derive(PartialEq)]
pub struct Definitions(BTreeSet<(String, String)>);

impl Definitions {
    pub async fn of_source(source: &Client) -> Result<Self> {
        let query = format!(
            "WITH schemas AS (SELECT n.oid, n.nspname, n.nspowner, n.nspacl FROM pg_namespace n WHERE {USER_SCHEMA}),
             relations AS (SELECT c.*, 'relation ' || c.oid::regclass AS name FROM pg_class c
               WHERE c.relnamespace IN (SELECT oid FROM schemas) AND c.relkind NOT IN ('i', 'I')),
             facts (object, fact) AS (
               SELECT 'schema ' || nspname, (oid, nspowner, nspacl)::text FROM schemas
               UNION ALL SELECT name, (oid, relkind, relowner, relacl, relpersistence, relreplident,
                 relrowsecurity, relforcerowsecurity, relpartbound)::text FROM relations
               UNION ALL SELECT name, (attnum, a.xmin)::text FROM relations r JOIN pg_attribute a ON attrelid = r.oid AND attnum > 0
               UNION ALL SELECT name, d.xmin::text FROM relations r JOIN pg_attrdef d ON adrelid = r.oid
               UNION ALL SELECT name, i.xmin::text FROM relations r JOIN pg_inherits i ON inhrelid = r.oid
               UNION ALL SELECT name, w.xmin::text FROM relations r JOIN pg_rewrite w ON ev_class = r.oid
               UNION ALL SELECT name, p.xmin::text FROM relations r JOIN pg_policy p ON polrelid = r.oid
               UNION ALL SELECT name, s::text FROM relations r JOIN pg_sequence s ON seqrelid = r.oid
               UNION ALL SELECT name, (t.oid, tgname, tgenabled, tgfoid, tgtype, tgattr, tgargs, tgqual)::text
                 FROM relations r JOIN pg_trigger t ON tgrelid = r.oid AND tgname <> 'ledgerline_import'
               UNION ALL SELECT name, (x.relname, indisunique, indisreplident, indkey, indclass, indexprs, indpred)::text
                 FROM relations r JOIN pg_index ON indrelid = r.oid AND indisvalid JOIN pg_class x ON x.oid = indexrelid
               UNION ALL SELECT coalesce('type ' || nullif(contypid, 0)::regtype, 'relation ' || conrelid::regclass),
                 (oid, conname, convalidated, condeferrable, condeferred)::text
                 FROM pg_constraint WHERE connamespace IN (SELECT oid FROM schemas)
               UNION ALL SELECT 'function ' || oid::regprocedure, xmin::text FROM pg_proc WHERE pronamespace IN (SELECT oid FROM schemas)
               UNION ALL SELECT 'type ' || oid::regtype, xmin::text FROM pg_type
                 WHERE typnamespace IN (SELECT oid FROM schemas) AND typrelid = 0 AND typelem = 0
               UNION ALL SELECT 'type ' || enumtypid::regtype, xmin::text FROM pg_enum
               UNION ALL SELECT 'extension ' || extname, xmin::text FROM pg_extension
               UNION ALL SELECT 'event trigger ' || evtname, xmin::text FROM pg_event_trigger
               UNION ALL SELECT 'default privileges', xmin::text FROM pg_default_acl
               UNION ALL SELECT 'comments', description FROM pg_description WHERE objoid >= 16384
               UNION ALL SELECT 'large objects', '' WHERE EXISTS (SELECT FROM pg_largeobject_metadata))
             SELECT object, encode(sha256(convert_to(string_agg(fact, ' ' ORDER BY fact COLLATE \"C\"), 'UTF8')), 'base64')
             FROM facts GROUP BY object"
        );
        Self::select(source, &query).await
    }

    pub async fn stored(cluster: &Client) -> Result<Self> {
        Self::select(
            cluster,
            "SELECT object, digest FROM ledgerline_import.definitions",
        )
        .await
    }

    async fn select(client: &Client, query: &str) -> Result<Self> {
        let rows = sql::rows(client, query).await?;
        Ok(Self(
            rows.iter()
                .map(|it| (it.text(0).to_owned(), it.text(1).to_owned()))
                .collect(),
        ))
    }

    pub async fn store(&self, cluster: &Client) -> Result<()> {
        let rows = self
            .0
            .iter()
            .map(|(object, digest)| format!("({}, '{digest}')", literal(object)));
        for rows in Vec::from_iter(rows).chunks(INSERT_ROWS) {
            let insert = format!(
                "INSERT INTO ledgerline_import.definitions VALUES {}",
                rows.join(", ")
            );
            cluster.batch_execute(&insert).await?;
        }
        Ok(())
    }

    /// Fails unless the source still has these, and the publication that the import made.
    pub async fn check(&self, state: &State, source: &Client) -> Result<()> {
        let now = Self::of_source(source).await?;
        let changed = BTreeSet::from_iter(self.0.symmetric_difference(&now.0).map(|it| &it.0));
        if !changed.is_empty() {
            let more = if changed.len() > MOST_NAMED {
                ", and more"
            } else {
                ""
            };
            return Err(change_of(
                &(sql::list(changed.iter().take(MOST_NAMED), ", ") + more),
            ));
        }
        if state.position.is_some()
            && publication_digest(&state.name, source).await? != state.publication
        {
            bail!(change_of(&format!("publication {}", state.name)));
        }
        Ok(())
    }
}

pub fn change_of(objects: &str) -> anyhow::Error {
    anyhow::anyhow!(
        "the source's schema has changed since the import began: {objects}\n\
         hint: run `ledgerline import abandon`, and begin again once your migrations are done"
    )
}

pub async fn publication_digest(name: &str, source: &Client) -> Result<String> {
    let query = format!(
        "SELECT (p.xmin, count(r.oid), sum(r.oid::bigint)) FROM pg_publication p
         LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid WHERE pubname = '{name}' GROUP BY p.xmin"
    );
    Ok(sql::texts(source, &query).await?.concat())
}
