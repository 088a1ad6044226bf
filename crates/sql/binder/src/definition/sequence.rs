//! Sequences, whether made by name or for a column.

use catalog::{Oid, Owner, Persistence, Sequence, Source, Table};
use parser::ast::QualifiedName;
use parser::ast::definition::{CreateSequence, SequenceOption};
use types::sequence::Position;
use types::{SqlError, SqlState, Type};

use super::editor::Editor;
use super::refuse;
use crate::Bound;
use crate::relation::target_column;

impl Editor<'_> {
    pub fn create_sequence(&mut self, create: &CreateSequence) -> Bound<()> {
        let (schema, name) = (self.home_of(&create.name)?, &create.name.name);
        let checked = self.check_relation_name(schema, name);
        if self.excuse(create.if_not_exists, checked)?.is_some() {
            let mut sequence = self.new_sequence(schema, name, Type::BigInt);
            sequence.persistence = create.persistence;
            self.configure_sequence(sequence, &create.options)?;
        }
        Ok(())
    }

    pub fn create_owned_sequence(
        &mut self,
        table: &Table,
        column: usize,
        options: &[SequenceOption],
    ) -> Bound<Oid> {
        let ty = table.columns[column].ty;
        check_identity_type(ty)?;
        let mut name = self.relation_name(table, &[&table.columns[column].name], "seq");
        let (mut others, mut persistence) = (Vec::new(), table.persistence);
        for option in options {
            match option {
                SequenceOption::Name(given) => name.clone_from(&given.name),
                SequenceOption::Persistence(given) => persistence = *given,
                SequenceOption::As(_) | SequenceOption::OwnedBy(_) => {
                    return refuse(SqlState::SYNTAX_ERROR, "conflicting or redundant options");
                }
                other => others.push(other.clone()),
            }
        }
        self.check_relation_name(table.schema, &name)?;
        let sequence = Sequence {
            owner: table.owner,
            owned_by: Some(Owner {
                table: table.oid,
                column,
            }),
            persistence,
            ..self.new_sequence(table.schema, &name, ty)
        };
        let oid = sequence.oid;
        self.configure_sequence(sequence, &others).map(|()| oid)
    }

    /// A new one like `model`, for an identity column.
    pub fn copy_sequence(&mut self, model: Oid, table: &Table, column: usize) -> Oid {
        let model = self.sequence(model);
        let name = self.relation_name(table, &[&table.columns[column].name], "seq");
        let (oid, id, table, schema) = (
            self.new_oid(),
            self.new_storage(table.schema),
            table.oid,
            table.schema,
        );
        self.put(Sequence {
            oid,
            schema,
            name,
            id,
            owner: self.user(),
            acl: None,
            origin: Position::Before(model.start),
            owned_by: Some(Owner { table, column }),
            comment: None,
            ..model
        });
        oid
    }

    pub fn sequence(&self, oid: Oid) -> Sequence {
        Sequence::clone(self.catalog().sequence(oid).expect("references are whole"))
    }

    /// Those that go wherever the table goes.
    pub fn sequences_of(&self, table: Oid) -> Vec<Sequence> {
        let sequences = self.catalog().sequences();
        let owned = sequences.filter(|it| it.owned_by.is_some_and(|owner| owner.table == table));
        owned.map(|it| Sequence::clone(it)).collect()
    }

    fn new_sequence(&mut self, schema: Oid, name: &str, ty: Type) -> Sequence {
        Sequence {
            oid: self.new_oid(),
            schema,
            name: name.to_owned(),
            owner: self.user(),
            acl: None,
            id: self.new_storage(schema),
            origin: Position::Before(1),
            ty,
            start: 1,
            increment: 1,
            min: 1,
            max: limits(ty).1,
            cache: 1,
            cycles: false,
            owned_by: None,
            persistence: Persistence::Permanent,
            comment: None,
        }
    }

    /// Applies the options to a sequence, new or old, and puts it in the catalog.
    pub fn configure_sequence(
        &mut self,
        mut it: Sequence,
        options: &[SequenceOption],
    ) -> Bound<()> {
        let is_new = self.catalog().sequence(it.oid).is_none();
        // For each, `Some(None)` asks for the default.
        let (mut min, mut max, mut restart) = (None, None, None);
        let mut start = None;
        for option in options {
            match option {
                SequenceOption::As(name) => set_type(&mut it, self.type_named(name)?.0)?,
                SequenceOption::Increment(increment) => it.increment = *increment,
                SequenceOption::Min(given) => min = Some(*given),
                SequenceOption::Max(given) => max = Some(*given),
                SequenceOption::Start(given) => start = Some(*given),
                SequenceOption::Restart(given) => restart = Some(*given),
                SequenceOption::Cache(cache) => it.cache = *cache,
                SequenceOption::Cycle(cycles) => it.cycles = *cycles,
                SequenceOption::OwnedBy(owner) => it.owned_by = self.owner(&it, owner.as_ref())?,
                SequenceOption::Name(_) | SequenceOption::Persistence(_) => {
                    let message = "SEQUENCE NAME, LOGGED and UNLOGGED are only for a new identity";
                    return refuse(SqlState::SYNTAX_ERROR, message);
                }
            }
        }
        let (least, most) = limits(it.ty);
        let (lowest, highest) = if it.increment > 0 {
            (1, most)
        } else {
            (least, -1)
        };
        let unless_new = is_new.then_some(None);
        it.min = min
            .or(unless_new)
            .map_or(it.min, |given| given.unwrap_or(lowest));
        it.max = max
            .or(unless_new)
            .map_or(it.max, |given| given.unwrap_or(highest));
        let natural = if it.increment > 0 { it.min } else { it.max };
        it.start = start.unwrap_or(if is_new { natural } else { it.start });
        if let Some(first) = restart.or(unless_new) {
            it.origin = Position::Before(first.unwrap_or(it.start));
            if !is_new {
                it.id = self.new_storage(it.schema);
            }
        }
        check(&it, restart.map(|first| first.unwrap_or(it.start)))?;
        if (options.iter()).any(|it| !matches!(it, SequenceOption::OwnedBy(_))) {
            self.retuned.insert(it.oid);
        }
        self.put(it);
        Ok(())
    }

    fn owner(
        &self,
        sequence: &Sequence,
        named: Option<&(QualifiedName, String)>,
    ) -> Bound<Option<Owner>> {
        if let Some(Owner { table, column }) = sequence.owned_by
            && matches!(self.table(table).columns[column].source, Source::Identity(_, it) if it == sequence.oid)
        {
            return Err(SqlError::unsupported(
                "changing the owner of an identity's sequence",
            ));
        }
        let Some((table, column)) = named else {
            return Ok(None);
        };
        let table = self.table_named(table)?;
        if table.owner != sequence.owner {
            let message = "sequence must have same owner as table it is linked to";
            return refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        if table.schema != sequence.schema {
            let message = "sequence must be in same schema as table it is linked to";
            return refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        let (column, table) = (target_column(&table, column)?, table.oid);
        Ok(Some(Owner { table, column }))
    }
}

pub fn check_identity_type(ty: Type) -> Bound<()> {
    if !ty.is_integer() {
        let message = "a sequence or an identity column must be smallint, integer, or bigint";
        return refuse(SqlState::INVALID_PARAMETER_VALUE, message);
    }
    Ok(())
}

/// A limit that was the old type's own becomes the new one's.
pub fn set_type(sequence: &mut Sequence, ty: Type) -> Bound<()> {
    check_identity_type(ty)?;
    let (old, new) = (limits(sequence.ty), limits(ty));
    sequence.ty = ty;
    if sequence.min == old.0 {
        sequence.min = new.0;
    }
    if sequence.max == old.1 {
        sequence.max = new.1;
    }
    Ok(())
}

fn limits(ty: Type) -> (i64, i64) {
    match ty {
        Type::SmallInt => (i16::MIN.into(), i16::MAX.into()),
        Type::Integer => (i32::MIN.into(), i32::MAX.into()),
        _ => (i64::MIN, i64::MAX),
    }
}

fn check(sequence: &Sequence, restart: Option<i64>) -> Bound<()> {
    let &Sequence {
        ty,
        min,
        max,
        start,
        cache,
        ..
    } = sequence;
    let (least, most) = limits(ty);
    let is_outside = |number| !(min..=max).contains(&number);
    let complaint = if sequence.increment == 0 {
        "INCREMENT must not be zero".to_owned()
    } else if min < least || max > most {
        format!("MINVALUE ({min}) or MAXVALUE ({max}) is out of range for sequence data type {ty}")
    } else if min >= max {
        format!("MINVALUE ({min}) must be less than MAXVALUE ({max})")
    } else if let Some(number) = [start]
        .into_iter()
        .chain(restart)
        .find(|it| is_outside(*it))
    {
        format!(
            "START or RESTART value ({number}) must be from MINVALUE ({min}) to MAXVALUE ({max})"
        )
    } else if cache < 1 {
        format!("CACHE ({cache}) must be greater than zero")
    } else {
        return Ok(());
    };
    refuse(SqlState::INVALID_PARAMETER_VALUE, complaint)
}
