//! What `DO INSTEAD NOTHING` leaves of a write.

use std::rc::Rc;

use catalog::TriggerEvent;
use parser::ast::With;
use types::{Expr, Operation, SqlError, SqlState, Value};

use super::{Described, Insertion, Write, WriteKind};
use crate::Bound;
use crate::algebra::Relation;
use crate::definition::columns_read;
use crate::query::replace;

/// Narrows a write to the rows that no rule of its table turns away. `with` is that of its statement.
pub fn obey(
    (mut write, columns): Described,
    with: &With,
    role: catalog::ReplicationRole,
) -> Bound<Described> {
    if !write.table.rewrite_rules.is_empty() {
        narrow(&mut write, with, role)?;
    }
    Ok((write, columns))
}

fn narrow(
    Write {
        table,
        kind,
        returning,
    }: &mut Write,
    with: &With,
    role: catalog::ReplicationRole,
) -> Bound<()> {
    let refuse = |message| Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    let (name, bars_upserts) = (
        table.name.clone(),
        table.rules_on(TriggerEvent::Update, role).next().is_some(),
    );
    let event = match kind {
        WriteKind::Insert(it) if it.on_conflict.is_some() && bars_upserts => {
            return refuse(format!(
                "INSERT with ON CONFLICT clause cannot be used with table \"{name}\", which has UPDATE rules"
            ));
        }
        WriteKind::Merge(..) => {
            return refuse(format!(
                "cannot execute MERGE on relation \"{name}\", which has rules"
            ));
        }
        WriteKind::Insert(_) => TriggerEvent::Insert,
        WriteKind::Update(..) => TriggerEvent::Update,
        WriteKind::Delete(_) => TriggerEvent::Delete,
    };
    let conditions = table
        .rules_on(event, role)
        .map(|it| it.condition.as_ref().map(is_not_true));
    match conditions.collect::<Option<Vec<_>>>() {
        Some(all) => Expr::all(all)
            .into_iter()
            .for_each(|it| keep_only(it, kind)),
        None if returning.is_some() => {
            return refuse(format!(
                "cannot perform {} RETURNING on relation \"{name}\"",
                event.word()
            ));
        }
        None if with.writes() => {
            return Err(SqlError::unsupported(
                "a WITH that writes, in a statement that a rule does away with,",
            ));
        }
        None => {
            // No statement is left to fire any.
            Rc::make_mut(table).triggers.clear();
            keep_none(kind);
        }
    }
    Ok(())
}

fn is_not_true(condition: &Expr) -> Expr {
    let holds = Expr::Apply(
        Operation::Coalesce,
        vec![condition.unmarked(), Expr::Constant(false.into())],
    );
    Expr::Apply(Operation::Not, vec![holds])
}

/// Puts an empty source in place of the write's own, so that nothing in that is evaluated.
fn keep_none(kind: &mut WriteKind) {
    let never = Some(Expr::Constant(false.into()));
    match kind {
        WriteKind::Insert(insertion) => {
            let nulls = vec![Expr::Constant(Value::Null); insertion.given.width()];
            insertion.given = Relation::Values(vec![nulls]).filter(never);
        }
        WriteKind::Update(choice, _) | WriteKind::Delete(choice) => choice.filter = never,
        WriteKind::Merge(..) => unreachable!("it has been refused"),
    }
}

/// Has an insert test each row before it works out any value that `condition` does not read. As in PostgreSQL,
/// a row that is turned away then draws no default, and a lone row of `VALUES` calls nothing.
fn test_before_completing(mut condition: Expr, insertion: &mut Insertion) {
    let mut given = std::mem::replace(&mut insertion.given, Relation::unit());
    let whole = (0..insertion.completion.len()).map(Expr::Column).collect();
    let mut values = std::mem::replace(&mut insertion.completion, whole);
    if let Relation::Values(rows) = &given
        && let [row] = &rows[..]
        && is_each_read_once(&values, row.len())
    {
        for value in &mut values {
            replace(value, &mut |part| match part {
                Expr::Column(at) => Some(row[*at].clone()),
                _ => None,
            });
        }
        given = Relation::unit();
    }
    let (mut early, tested) = (
        Vec::from_iter((0..given.width()).map(Expr::Column)),
        columns_read(&condition),
    );
    for &at in &tested {
        let place = Expr::Column(early.len());
        early.push(std::mem::replace(&mut values[at], place));
    }
    replace(&mut condition, &mut |part| match part {
        Expr::Column(at) => Some(values[*at].clone()),
        _ => None,
    });
    insertion.given = given.project(early).filter(Some(condition)).project(values);
}

/// Whether none of a row's `width` columns is read twice by `values`, so that each can be worked out in place.
fn is_each_read_once(values: &[Expr], width: usize) -> bool {
    let mut counts = vec![0; width];
    (values.iter()).for_each(|it| it.each_column(&mut |at| counts[at] += 1));
    counts.iter().all(|count| *count <= 1)
}

/// `condition` reads the old row and the new as a rule's does.
fn keep_only(mut condition: Expr, kind: &mut WriteKind) {
    let assignments = match &*kind {
        WriteKind::Update(_, all) => &all[..],
        _ => &[],
    };
    replace(&mut condition, &mut |part| {
        let Expr::Column(at) = *part else { return None };
        let assigned = assignments.iter().find(|it| 2 * it.column + 1 == at);
        Some(assigned.map_or(Expr::Column(at / 2), |it| it.value.clone()))
    });
    match kind {
        WriteKind::Insert(insertion) => test_before_completing(condition, insertion),
        WriteKind::Update(choice, _) | WriteKind::Delete(choice) => {
            choice.filter = Expr::all(Vec::from_iter(
                choice.filter.take().into_iter().chain([condition]),
            ));
        }
        WriteKind::Merge(..) => unreachable!("it has been refused"),
    }
}
