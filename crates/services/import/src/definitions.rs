//! Noticing that the source's schema has changed.
//!
//! A feed carries no DDL, and sends nothing for the rows that `ALTER ... TYPE ... USING` rewrites. So the
//! source's catalog is digested as the import begins, and compared while it runs and at the cutover.
//! Where maintenance such as `VACUUM FULL`, `REINDEX` and `TRUNCATE` leaves a catalog's rows alone,
//! their `xmin` is digested, which shows even a change that was changed back.
//!
//! That digest is quick, and covers chosen columns of the catalogs. So the closed source is also dumped
//! again, and the whole dump is compared with the one that the cluster was built from.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tokio_postgres::Client;
use xxhash_rust::xxh3::xxh3_128;

use crate::Endpoint;
use crate::dump::{self, Statement};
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
               UNION ALL SELECT name, (t.oid, tgname, tgenabled, tgfoid, tgtype, tgattr, tgargs, tgqual)::text
                 FROM relations r JOIN pg_trigger t ON tgrelid = r.oid AND tgname !~ '^ledgerline_import(_end)?$'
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
               UNION ALL SELECT 'event trigger ' || evtname, xmin::text FROM pg_event_trigger WHERE evtname !~ '^ledgerline_import'
               UNION ALL SELECT 'default privileges', xmin::text FROM pg_default_acl
               UNION ALL SELECT 'comments', description FROM pg_description WHERE objoid >= 16384 AND description !~ '^ledgerline_import_'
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

    /// Each statement of a dump stands for an object.
    fn of_dump(schema: &[Statement]) -> Self {
        let digest = |it: &Statement| format!("{:032x}", xxh3_128(it.sql.as_bytes()));
        Self(
            schema
                .iter()
                .map(|it| (it.headline(), digest(it)))
                .collect(),
        )
    }

    pub async fn store(&self, cluster: &Client) -> Result<()> {
        self.store_in("definitions", cluster).await
    }

    async fn store_in(&self, table: &str, cluster: &Client) -> Result<()> {
        let rows = self
            .0
            .iter()
            .map(|(object, digest)| format!("({}, '{digest}')", literal(object)));
        for rows in Vec::from_iter(rows).chunks(INSERT_ROWS) {
            let insert = format!(
                "INSERT INTO ledgerline_import.{table} VALUES {}",
                rows.join(", ")
            );
            cluster.batch_execute(&insert).await?;
        }
        Ok(())
    }

    fn ensure_same(&self, now: &Self) -> Result<()> {
        let changed = BTreeSet::from_iter(self.0.symmetric_difference(&now.0).map(|it| &it.0));
        let more = match changed.len() {
            0 => return Ok(()),
            1..=MOST_NAMED => "",
            _ => ", and more",
        };
        Err(change_of(
            &(sql::list(changed.iter().take(MOST_NAMED), ", ") + more),
        ))
    }

    /// Fails unless the source still has these, and the publication that the import made.
    pub async fn check(&self, state: &State, source: &Client) -> Result<()> {
        self.ensure_same(&Self::of_source(source).await?)?;
        if state.position.is_some()
            && publication_digest(&state.name, source).await? != state.publication
        {
            bail!(change_of(&format!("publication {}", state.name)));
        }
        Ok(())
    }
}

pub async fn store_dump(schema: &[Statement], cluster: &Client) -> Result<()> {
    Definitions::of_dump(schema)
        .store_in("dumped", cluster)
        .await
}

/// Fails unless pg_dump writes of the source what it did as the import began.
pub async fn check_dump(source: &Endpoint, cluster: &Client) -> Result<()> {
    let (then, now) = tokio::try_join!(
        Definitions::select(
            cluster,
            "SELECT object, digest FROM ledgerline_import.dumped"
        ),
        dump::schema_of(source)
    )?;
    then.ensure_same(&Definitions::of_dump(&now))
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
