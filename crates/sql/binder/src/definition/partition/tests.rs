//! What the scripts in `tests/sql` cannot show: stored catalogs that no statement makes.

use std::rc::Rc;

use catalog::{Namespace, Oid, Table};
use types::SqlState;

use crate::example::{defined, empty};

/// One in which the partitions' copies of the trigger `post` have outlived their original.
fn with_orphans() -> Namespace {
    let schema = "
        CREATE TABLE entries (id int) PARTITION BY LIST (id);
        CREATE TABLE nested PARTITION OF entries DEFAULT PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF nested DEFAULT;
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post()";
    let mut names = run(empty(), schema, 20_000).unwrap();
    let parent = names.catalog.tables().find(|it| it.name == "entries");
    let mut parent = Table::clone(parent.unwrap());
    parent.triggers.clear();
    Rc::make_mut(&mut names.catalog).put(parent.into());
    names
}

fn run(names: Namespace, text: &str, first_free: u32) -> Result<Namespace, SqlState> {
    defined(names, text, (first_free..).step_by(10_000).map(Oid)).map_err(|it| it.state)
}

fn triggers_after(text: &str) -> Result<usize, SqlState> {
    let names = run(with_orphans(), text, 200_000)?;
    Ok(names.catalog.tables().map(|it| it.triggers.len()).sum())
}

#[test]
fn a_copy_that_has_outlived_its_trigger_can_be_dropped_with_its_own_copies() {
    assert_eq!(triggers_after("DROP TRIGGER post ON nested"), Ok(0));
    assert_eq!(
        triggers_after("ALTER TABLE entries DETACH PARTITION nested"),
        Ok(0)
    );
    assert_eq!(triggers_after("DROP FUNCTION post CASCADE"), Ok(0));
    assert_eq!(
        triggers_after("DROP TRIGGER post ON leaf"),
        Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST)
    );
}

#[test]
fn a_copy_that_has_outlived_its_trigger_gives_way_to_a_new_one_of_that_name() {
    let create = "CREATE TRIGGER post AFTER DELETE ON entries FOR EACH ROW EXECUTE FUNCTION post()";
    assert_eq!(triggers_after(create), Ok(3));
    assert_eq!(
        triggers_after(&format!("{create}; DROP TRIGGER post ON entries")),
        Ok(0)
    );
}
