//! A small schema against which the unit tests bind and plan statements.

use std::rc::Rc;

use base::TableId;
use value::SqlError;

use crate::{BoundStatement, Inference};
use schema::{Catalog, Database, Namespace, Oid, SearchPath};
use syntax::ast::Statement;
use syntax::parse;

pub const BOOKS: TableId = TableId(10);
pub const LOANS: TableId = TableId(11);

const SCHEMA: &str = "
    CREATE TABLE books (id bigint PRIMARY KEY, title text, pages int CHECK (pages > 0));
    CREATE TABLE loans (reader text, day int, fine numeric, PRIMARY KEY (reader, day))";

pub fn bound(text: &str) -> Result<BoundStatement, SqlError> {
    let mut names = Namespace {
        zone: value::time::Zone::UTC,
        catalog: Catalog::new(Database::LEDGERLINE).into(),
        path: SearchPath::default(),
    };
    for (statement, id) in parse(SCHEMA)?.iter().zip([BOOKS, LOANS]) {
        let Statement::CreateTable(create) = statement else {
            unreachable!()
        };
        let table = crate::table_to_create(create, Oid(id.0 as u32 * 10_000), id, &names)?;
        Rc::make_mut(&mut names.catalog).put(table.into());
    }
    crate::bind(&parse(text)?[0], &names, &[], Inference::FirstUse)
}
