//! Missing SQL inside the bodies of functions.
//!
//! The cluster refuses a body whose syntax it lacks. But a body's names are looked up only when it runs,
//! so one that calls a missing built-in function installs cleanly, and fails at its first call.

use std::collections::BTreeSet;

use anyhow::Result;
use tokio_postgres::Client;

use crate::check::{Finding, Severity};
use crate::{dump, sql};

const FUNCTIONS: &str = "SELECT proname FROM pg_proc UNION SELECT typname FROM pg_type";
const TYPES: &str = "SELECT typname FROM pg_type WHERE typrelid = 0";
const RELATIONS: &str = "SELECT relname FROM pg_class";
/// These are read as syntax, or bound without a row in `pg_proc`.
const SYNTAX: [&str; 6] = ["position", "extract", "substring", "overlay", "char", "any"];

/// The names that the source has built in, and the cluster lacks.
struct Missing {
    functions: BTreeSet<String>,
    types: BTreeSet<String>,
    relations: BTreeSet<String>,
}

/// `scratch` has the source's schema, as far as that could be made.
pub async fn check(source: &Client, scratch: &Client) -> Result<Vec<Finding>> {
    let missing = Missing::between(source, scratch).await?;
    let bodies = format!(
        "SELECT p.oid::regprocedure, prosrc FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
         JOIN pg_language l ON l.oid = prolang WHERE lanname IN ('sql', 'plpgsql') AND {} AND {} ORDER BY p.oid",
        sql::USER_SCHEMA,
        sql::not_of_an_extension("pg_proc", "p.oid")
    );
    let mut findings = Vec::new();
    for routine in sql::rows(source, &bodies).await? {
        let (name, words) = (
            routine.text(0),
            dump::words(routine.text(1)).unwrap_or_default(),
        );
        let words = Vec::from_iter(words.iter().map(|it| it.to_ascii_lowercase()));
        let uses = missing.used_by(&words);
        if !uses.is_empty() {
            let what = format!(
                "the body of {name} uses what Ledgerline lacks: {}",
                sql::list(uses, ", ")
            );
            findings.push(Finding::new(
                Severity::Warning,
                what,
                "It will fail when it gets there. Rewrite it on the source before you import.",
            ));
        }
        if words.iter().any(|it| it == "execute") {
            let what = format!("the body of {name} has EXECUTE, whose SQL cannot be checked");
            findings.push(Finding::new(
                Severity::Warning,
                what,
                "Try it on a cluster before you cut over.",
            ));
        }
    }
    Ok(findings)
}

impl Missing {
    async fn between(source: &Client, scratch: &Client) -> Result<Self> {
        let lacking = async |built_in: &str, present: &str| {
            let present = BTreeSet::from_iter(sql::texts(scratch, present).await?);
            let built_in = sql::texts(source, built_in).await?.into_iter();
            anyhow::Ok(
                built_in
                    .filter(|it| !present.contains(it) && !SYNTAX.contains(&&**it))
                    .collect(),
            )
        };
        let is_built_in = |catalog, schema| {
            format!(
                "({schema} = 'pg_catalog'::regnamespace OR NOT {})",
                sql::not_of_an_extension(catalog, "x.oid")
            )
        };
        Ok(Self {
            functions: lacking(
                &format!(
                    "SELECT proname FROM pg_proc x WHERE {}",
                    is_built_in("pg_proc", "pronamespace")
                ),
                FUNCTIONS,
            )
            .await?,
            types: lacking(
                &format!(
                    "SELECT typname FROM pg_type x WHERE typrelid = 0 AND {}",
                    is_built_in("pg_type", "typnamespace")
                ),
                TYPES,
            )
            .await?,
            relations: lacking(
                "SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace",
                RELATIONS,
            )
            .await?,
        })
    }

    fn used_by(&self, words: &[String]) -> BTreeSet<String> {
        let mut uses = BTreeSet::new();
        for (place, word) in words.iter().enumerate() {
            let before = place.checked_sub(1).map_or("", |it| &words[it]);
            let is_called = words.get(place + 1).is_some_and(|it| it == "(");
            // `INSERT INTO point (x, y)` calls nothing, nor does a function of the user's own schema.
            let is_users =
                before == "into" || before == "." && place > 1 && words[place - 2] != "pg_catalog";
            if is_called && !is_users && self.functions.contains(word) {
                uses.insert(format!("the function {word}"));
            } else if before == "::" && self.types.contains(word) {
                uses.insert(format!("the type {word}"));
            } else if self.relations.contains(word) {
                uses.insert(format!("the catalog {word}"));
            } else if ["xmin", "cmin", "cmax"].contains(&&**word) {
                uses.insert(format!("the system column {word}"));
            }
        }
        uses
    }
}
