//! Writes, as changes to be sent to the rows' shards.

use std::rc::Rc;
use std::sync::Arc;

use base::{Key, codec};
use txn::{Change, Written};
use value::{Action, Assignment, Echo, Expr, Mutation, SqlError, Value, row};

use crate::CommandTag;
use crate::access::Access;
use crate::{Node, Planned, Planner};
use bind::WriteKind;
use bind::algebra::Relation;
use schema::Table;

pub type Changes = Vec<(Key, Change)>;

pub struct Write {
    pub table: Rc<Table>,
    method: Method,
    /// The assignments of an UPDATE that sets part of the primary key. Its rows may change shard,
    /// so its mutation only deletes them, and they are inserted again once all have gone.
    moves: Option<Vec<Assignment>>,
    returning: Option<Vec<Expr>>,
    pub tag: fn(u64) -> CommandTag,
    /// The size of the mutation, which travels with every key.
    mutation_bytes: usize,
}

/// What came of sending some of a write's changes.
#[derive(Default)]
pub struct Effects {
    pub count: u64,
    /// The rows of RETURNING.
    pub returned: Vec<Vec<Value>>,
    /// Rows that were deleted in order to move, to be sent when all else has been.
    pub reinsertions: Changes,
    pub reinsertion_bytes: usize,
}

enum Method {
    Insert(Vec<Vec<Expr>>),
    /// The statement names its keys, so nothing is read first.
    MutateNamed(Access, Arc<Mutation>),
    /// The query finds the keys. A row that has changed since is a conflict, so the mutation
    /// need not filter again.
    MutateFound(Node, Arc<Mutation>),
}

pub fn plan(write: bind::Write, planner: &mut Planner) -> Planned<Write> {
    let bind::Write {
        table,
        kind,
        returning,
    } = write;
    let tag = match kind {
        WriteKind::Insert(_) => CommandTag::Insert,
        WriteKind::Update { .. } => CommandTag::Update,
        WriteKind::Delete { .. } => CommandTag::Delete,
    };
    let echo = if returning.is_some() {
        Echo::Row
    } else {
        Echo::Nothing
    };
    let sets_key = |assignment: &Assignment| table.key.contains(&assignment.column);
    let (method, moves) = match kind {
        WriteKind::Insert(rows) => (Method::Insert(rows), None),
        WriteKind::Delete { filter } => {
            (mutate(planner, &table, filter, Action::Delete, echo)?, None)
        }
        WriteKind::Update {
            filter,
            assignments,
        } if assignments.iter().any(sets_key) => (
            mutate(planner, &table, filter, Action::Delete, Echo::Row)?,
            Some(assignments),
        ),
        WriteKind::Update {
            filter,
            assignments,
        } => {
            let action = Action::Update {
                assignments,
                constraints: table.row_rules.clone(),
            };
            (mutate(planner, &table, filter, action, echo)?, None)
        }
    };
    Ok(Write {
        mutation_bytes: method.mutation_bytes(),
        table,
        method,
        moves,
        returning,
        tag,
    })
}

fn mutate(
    planner: &mut Planner,
    table: &Rc<Table>,
    filter: Option<Expr>,
    action: Action,
    echo: Echo,
) -> Planned<Method> {
    let mutation = |filter| {
        Arc::new(Mutation {
            padding: table.padding.clone(),
            filter,
            action,
            echo,
        })
    };
    if let Some((access, rest)) = Access::naming_whole_keys(table, filter.as_ref()) {
        return Ok(Method::MutateNamed(access, mutation(rest)));
    }
    let ascending = |&column| value::SortKey {
        column,
        direction: value::Direction::Ascending,
        nulls: value::Nulls::Last,
    };
    let keys = (Relation::Scan(table.clone()).filter(filter.clone()))
        .sort(table.key.iter().map(ascending).collect())
        .project(table.key.iter().copied().map(Expr::Column).collect());
    Ok(Method::MutateFound(
        planner.query(&keys)?,
        mutation(filter.filter(Expr::is_pure)),
    ))
}

impl Method {
    fn mutation_bytes(&self) -> usize {
        match self {
            Self::Insert(_) => 0,
            Self::MutateNamed(_, mutation) | Self::MutateFound(_, mutation) => {
                codec::encode(mutation).len()
            }
        }
    }
}

impl Write {
    /// The query that must first find the primary keys to change, if the statement names none.
    pub fn search(&self) -> Option<&Node> {
        match &self.method {
            Method::MutateFound(query, _) => Some(query),
            Method::Insert(_) | Method::MutateNamed(..) => None,
        }
    }

    /// Whether all that it sends follows from its parameters, and it needs nothing back.
    pub fn is_blind(&self) -> bool {
        self.search().is_none() && self.moves.is_none() && self.returning.is_none()
    }

    /// What to send, given the keys that the [search](Self::search) found.
    pub fn changes(&self, parameters: &Arc<[Value]>, found: Vec<Key>) -> Result<Changes, SqlError> {
        let (keys, mutation) = match &self.method {
            Method::Insert(rows) => {
                let insert = |row: &Vec<Expr>| {
                    let values = row.iter().map(|value| value.evaluate_alone(parameters));
                    self.insertion(&values.collect::<Result<Vec<_>, _>>()?)
                };
                return rows.iter().map(insert).collect();
            }
            Method::MutateNamed(access, mutation) => (access.keys(parameters)?, mutation),
            Method::MutateFound(_, mutation) => (found, mutation),
        };
        let change = |key| (key, Change::Mutate(mutation.clone(), parameters.clone()));
        Ok(keys.into_iter().map(change).collect())
    }

    /// About how many bytes it takes to send one of this write's changes.
    pub fn size_bytes(&self, change: &Change) -> usize {
        match change {
            Change::Mutate(..) => self.mutation_bytes + change.size_bytes(),
            _ => change.size_bytes(),
        }
    }

    /// Accounts for inserted rows, which a shard does not send back.
    pub fn note_sending(
        &self,
        changes: &Changes,
        parameters: &[Value],
        effects: &mut Effects,
    ) -> Result<(), SqlError> {
        changes.iter().try_for_each(|(_, change)| match change {
            Change::Insert(row) => self.note_row(row, parameters, effects),
            _ => Ok(()),
        })
    }

    pub fn note_written(
        &self,
        written: Vec<Written>,
        parameters: &[Value],
        effects: &mut Effects,
    ) -> Result<(), SqlError> {
        for written in written {
            match (written, &self.moves) {
                (Written::Mutated, _) => effects.count += 1,
                (Written::Deleted(old), Some(assignments)) => {
                    let mut values = row::decode(&old)?;
                    for Assignment { column, value, .. } in assignments {
                        values[*column] = value.evaluate(&old[..], parameters)?;
                    }
                    let (key, change) = self.insertion(&values)?;
                    effects.reinsertion_bytes += size_of::<(Key, Change)>()
                        + key.as_bytes().len()
                        + self.size_bytes(&change);
                    effects.reinsertions.push((key, change));
                }
                (Written::Deleted(row) | Written::Updated(row), _) => {
                    self.note_row(&row, parameters, effects)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn note_row(
        &self,
        row: &[u8],
        parameters: &[Value],
        effects: &mut Effects,
    ) -> Result<(), SqlError> {
        effects.count += 1;
        if let Some(returning) = &self.returning {
            let values = returning
                .iter()
                .map(|value| value.evaluate(row, parameters));
            effects.returned.push(values.collect::<Result<_, _>>()?);
        }
        Ok(())
    }

    fn insertion(&self, values: &[Value]) -> Result<(Key, Change), SqlError> {
        let (key, row) = self.table.admit(values)?;
        Ok((key, Change::Insert(row)))
    }
}
