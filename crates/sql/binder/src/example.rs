//! A small schema against which the unit tests bind and plan statements.

use base::TableId;
use types::SqlError;

use crate::definition::{Circumstances, Step, define};
use crate::{BoundStatement, Inference};
use catalog::{Catalog, Database, Namespace, Oid, SearchPath};
use parser::ast::Statement;
use parser::parse;

pub const BOOKS: TableId = TableId(20_000 + Oid::STEP as u64);
pub const LOANS: TableId = TableId(30_000 + Oid::STEP as u64);

const SCHEMA: &str = "
    CREATE TABLE books (id bigint PRIMARY KEY, title text, pages int CHECK (pages > 0));
    CREATE TABLE loans (reader text, day int, fine numeric, PRIMARY KEY (reader, day))";

pub fn bound(text: &str) -> Result<BoundStatement, SqlError> {
    let names = defined(empty(), SCHEMA, [20_000, 30_000].map(Oid))?;
    crate::bind(&parse(text)?[0], &names, &[], Inference::FirstUse)
}

pub(crate) fn empty() -> Namespace {
    Namespace {
        replication_role: catalog::ReplicationRole::Origin,
        cluster_version: base::VersionRange::THIS_BUILD.newest,
        zone: types::time::Zone::UTC,
        dates: Default::default(),
        intervals: Default::default(),

        vintage: types::Vintage::New,
        now: None,
        catalog: Catalog::new(Database::LEDGERLINE).into(),
        path: SearchPath::default(),
        actor: catalog::Actor::default(),
    }
}

/// `names` after the definitions in `text`, each of which numbers its objects from the next of `firsts`.
pub(crate) fn defined(
    mut names: Namespace,
    text: &str,
    firsts: impl IntoIterator<Item = Oid>,
) -> Result<Namespace, SqlError> {
    for (statement, first_free) in parse(text)?.iter().zip(firsts) {
        let Statement::Definition(definition) = statement else {
            unreachable!()
        };
        let circumstances = Circumstances {
            names: &names,
            other_databases: &[],
            salt: [0; 16],
            vintage: types::Vintage::New,
            first_free,
            first_temporary_storage: base::TableId::FIRST_TEMPORARY,
            accept_setting: &|_, _| unreachable!(),
        };
        names.catalog = define(Step::Run(&definition.command), circumstances)?.catalog;
    }
    Ok(names)
}
