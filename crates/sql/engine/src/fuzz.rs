//! The fuzzer's way into SQL: any text is lifted, parsed, bound and planned, but never run.

use binder::Inference;
use binder::definition::{Circumstances, Step, define};
use catalog::{Actor, Catalog, Database, Namespace, Oid, SearchPath};
use parser::ast::definition::Definition;
use parser::ast::{SessionStatement, Statement};
use parser::parse;
use planner::plan;
use types::time::Zone;
use types::{SqlError, SqlState, Type, wire};

use crate::lift::lift;
use crate::variables::accept_stored;

/// One of each kind of object. The names are short, so that mutations often hit on them.
const SCHEMA: &str = "
    CREATE TYPE e AS ENUM ('a', 'b');
    CREATE SEQUENCE s;
    CREATE ROLE r;
    CREATE TABLE t (a int PRIMARY KEY, b bigint CHECK (b >= 0), c text UNIQUE, d numeric(9, 2));
    CREATE TABLE u (
        a int REFERENCES t ON DELETE CASCADE, b serial, c varchar(9) DEFAULT 'c', e e, j jsonb,
        n int[], z timestamptz, g int GENERATED ALWAYS AS (a + 1) STORED, PRIMARY KEY (a, b));
    CREATE TABLE w (a int, f float8, i interval, k bool, y bytea);
    CREATE INDEX i ON u (z DESC, lower(c)) WHERE e = 'a';
    CREATE VIEW v AS SELECT a, b, c FROM t WHERE d > 0";

thread_local! {
    static EXAMPLE: Workspace = Workspace::example();
}

/// Compiles each statement of a script, against the catalog that those before it have left.
pub fn script(input: &[u8]) {
    let Ok(text) = wire::utf8(input) else {
        return;
    };
    let mut workspace = EXAMPLE.with(Workspace::clone);
    for lifted in lift(text).into_iter().flatten() {
        if let (false, Ok([statement])) =
            (lifted.literals.is_empty(), parse(&lifted.shape).as_deref())
        {
            blame_client(workspace.plan(statement, &lifted.declared, Inference::EachUse));
        }
    }
    match parse(text) {
        Ok(statements) => (statements.iter()).for_each(|it| blame_client(workspace.compile(it))),
        Err(error) => blame_client(Err(error)),
    }
}

/// No text may earn an internal error.
fn blame_client(outcome: Result<(), SqlError>) {
    if let Err(error) = outcome {
        assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{error}");
    }
}

/// A catalog that definitions edit in memory.
#[derive(Clone)]
struct Workspace {
    names: Namespace,
    first_free: Oid,
}

impl Workspace {
    fn example() -> Self {
        let mut workspace = Self {
            names: Namespace {
                replication_role: catalog::ReplicationRole::Origin,
                cluster_version: base::VersionRange::THIS_BUILD.newest,
                catalog: Catalog::new(Database::LEDGERLINE).into(),
                path: SearchPath::default(),
                actor: Actor::default(),
                zone: Zone::UTC,
                dates: Default::default(),
                intervals: Default::default(),

                vintage: types::Vintage::New,
                now: None,
            },
            first_free: Oid(20_000),
        };
        for statement in parse(SCHEMA).expect("the schema parses") {
            workspace.compile(&statement).expect("the schema is sound");
        }
        workspace
    }

    fn compile(&mut self, statement: &Statement) -> Result<(), SqlError> {
        match statement {
            Statement::Definition(definition) => self.define(definition),
            Statement::Session(SessionStatement::Set {
                name,
                values: Some(values),
                ..
            }) => accept_stored(name, values).map(drop),
            Statement::Prepare(prepare) => {
                (parse(&prepare.text)?.iter()).try_for_each(|it| self.compile(it))
            }
            _ => self.plan(statement, &[], Inference::FirstUse),
        }
    }

    fn define(&mut self, definition: &Definition) -> Result<(), SqlError> {
        let circumstances = Circumstances {
            names: &self.names,
            other_databases: &[],
            salt: [0; 16],
            vintage: types::Vintage::New,
            first_free: self.first_free,
            first_temporary_storage: base::TableId::FIRST_TEMPORARY,
            accept_setting: &accept_stored,
        };
        let alteration = define(Step::Run(&definition.command), circumstances)?;
        (self.names.catalog, self.first_free) = (alteration.catalog, alteration.next_free);
        Ok(())
    }

    fn plan(
        &self,
        statement: &Statement,
        declared: &[Option<Type>],
        inference: Inference,
    ) -> Result<(), SqlError> {
        let bound = binder::bind(statement, &self.names, declared, inference)?;
        plan(bound, &self.names.catalog).map(drop)
    }
}
