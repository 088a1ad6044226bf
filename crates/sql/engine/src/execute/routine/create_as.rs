//! CREATE TABLE AS, where its query reads a routine's variables.
//!
//! A definition has no parameters. So the table is made empty, from the query's columns, and is then
//! filled by an INSERT.

use futures_lite::FutureExt as _;
use parser::ast::definition::{Command, Definition, TableElement};
use parser::ast::{InsertSource, Statement};
use types::SqlError;
use types::identifier::quote;

use super::cache::Site;
use super::outcome::Outcome;
use super::source::Source;
use super::{Nest, Running};
use crate::Failure;

/// The definition, if `statement` is a CREATE TABLE AS.
pub(super) fn definition_in(statement: &Statement) -> Option<&Definition> {
    let Statement::Definition(definition) = statement else {
        return None;
    };
    let is_from_a_query = matches!(&definition.command, Command::CreateTable(create)
        if matches!(create.elements[..], [TableElement::ColumnsOf(..)]));
    is_from_a_query.then_some(definition)
}

impl Nest<'_> {
    /// `None` if the query reads no variable, so that the definition can be run as it is.
    pub(super) async fn create_table_as(
        &mut self,
        definition: &Definition,
        source: Source<'_>,
    ) -> Result<Option<Outcome>, Failure> {
        let Command::CreateTable(create) = &definition.command else {
            return Ok(None);
        };
        let [TableElement::ColumnsOf(query, column_names)] = &create.elements[..] else {
            return Ok(None);
        };
        let names = self.session_state.names_in(self.catalog().await?);
        let select = Statement::Select(query.clone());
        let bound = (source.bind)(Some(&select), &names)?;
        if bound.variables.is_empty() {
            return Ok(None);
        }
        let is_namesake =
            |it| (names.catalog.relation(it)).is_some_and(|it| it.name() == create.name.name);
        if bound.permit.needs().objects().any(is_namesake) {
            return Err(SqlError::unsupported(
                "making a table from its namesake, by a query that reads variables,",
            )
            .into());
        }
        let mirror = pg_catalog::Mirror::new(names);
        let columns = bound.description.columns.iter().flatten().map(|it| {
            format!(
                "NULL::{} AS {}",
                mirror.type_name(it.ty, it.modifier),
                quote(&it.name)
            )
        });
        let text = format!(
            "SELECT {} WHERE false; INSERT INTO t DEFAULT VALUES",
            Vec::from_iter(columns).join(", ")
        );
        let Ok([Statement::Select(empty), Statement::Insert(mut insert)]) =
            <[_; 2]>::try_from(parser::parse_stored(&text)?)
        else {
            unreachable!("those are what it says")
        };
        (insert.table.name, insert.source) =
            (create.name.clone(), InsertSource::Query(query.clone()));
        let mut create = create.clone();
        create.source = create.source.map(|_| empty.clone());
        create.elements = vec![TableElement::ColumnsOf(empty, column_names.clone())];
        let definition = Definition {
            tag: definition.tag,
            command: Command::CreateTable(create),
        };
        match self
            .run_instead(&Statement::Definition(definition.into()), source)
            .await?
        {
            // It exists already, or is to have no data.
            unfilled if unfilled.count().is_none() => Ok(Some(unfilled)),
            _ => self
                .run_instead(&Statement::Insert(insert), source)
                .await
                .map(Some),
        }
    }

    fn run_instead<'f>(
        &'f mut self,
        statement: &'f Statement,
        source: Source<'f>,
    ) -> Running<'f, Outcome> {
        async move {
            self.run(Source {
                statement: Some(statement),
                site: &Site::default(),
                ..source
            })
            .await
        }
        .boxed_local()
    }
}
