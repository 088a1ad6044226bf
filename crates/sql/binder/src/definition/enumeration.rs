//! Enums and their labels.
//!
//! A stored value is a label's rank and its name. Ranks never change, so adding a label touches no
//! row. Nor does [renaming one](super::stored_labels), as a rule.

use catalog::{Form, Label, Oid, UserType};
use parser::ast::QualifiedName;
use parser::ast::definition::LabelPlace;
use types::{SqlError, SqlState, Type, Value};

use super::editor::Editor;
use super::naming::MAX_NAME_BYTES;
use super::refuse;
use super::stored_labels::Rename;
use crate::Bound;

/// Room for 32,000 labels, and for some forty in turn to be put between the last two. Ranks start
/// from their enum's `Oid`, which tells them from any other enum's.
const RANK_STEP: i64 = 1 << 48;
/// Below this, a value's number is the `Oid` of a `regclass` or its like.
const LEAST_RANK: i64 = 1 << 32;
/// What comparing a new label with one other costs.
const EFFORT_FOR_A_LABEL: usize = 8;

impl Editor<'_> {
    pub fn create_enum(&mut self, name: &QualifiedName, labels: &[String]) -> Bound<()> {
        let mut enumeration = self.new_type(name)?;
        for label in labels {
            if enumeration.label_named(label).is_some() {
                let message = format!("enum label \"{label}\" is given twice");
                return refuse(SqlState::UNIQUE_VIOLATION, message);
            }
            self.insert_label(&mut enumeration, label, &LabelPlace::Last)?;
        }
        self.put(enumeration);
        Ok(())
    }

    /// An enum with no labels, which is not yet in the catalog.
    pub fn new_type(&mut self, name: &QualifiedName) -> Bound<UserType> {
        let schema = self.home_of(name)?;
        self.check_type_name(schema, &name.name)?;
        Ok(UserType {
            oid: self.new_oid(),
            schema,
            name: name.name.clone(),
            owner: self.user(),
            acl: None,
            labels: Vec::new(),
            comment: None,
            form: Form::Enum,
        })
    }

    pub fn user_type(&self, oid: Oid) -> UserType {
        UserType::clone(self.catalog().user_type(oid).expect("it was found"))
    }

    pub fn add_label(&mut self, oid: Oid, name: &str, place: &LabelPlace) -> Bound<()> {
        let mut enumeration = self.user_type(oid);
        self.insert_label(&mut enumeration, name, place)?;
        self.put(enumeration);
        self.renew_copies_of(oid)
    }

    fn insert_label(
        &mut self,
        enumeration: &mut UserType,
        name: &str,
        place: &LabelPlace,
    ) -> Bound<()> {
        base::effort::progress(EFFORT_FOR_A_LABEL * enumeration.labels.len());
        check_label(enumeration, name)?;
        let labels = &enumeration.labels;
        let at = match place {
            LabelPlace::Last => labels.len(),
            LabelPlace::Before(other) => place_of(enumeration, other)?,
            LabelPlace::After(other) => place_of(enumeration, other)? + 1,
        };
        let below = at.checked_sub(1).map(|it| labels[it].rank);
        let rank = match (below, labels.get(at).map(|it| it.rank)) {
            (None, None) => Some(RANK_STEP + i64::from(enumeration.oid.0)),
            (Some(below), None) => below.checked_add(RANK_STEP),
            (below, Some(above)) => {
                let below = below.unwrap_or(LEAST_RANK + i64::from(enumeration.oid.0));
                Some(below.midpoint(above)).filter(|rank| *rank > below)
            }
        };
        let Some(rank) = rank else {
            let message = format!(
                "there is no room for another label at that place in \"{}\"",
                enumeration.name
            );
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        };
        let (oid, name) = (self.new_oid(), name.to_owned());
        enumeration.labels.insert(at, Label { oid, name, rank });
        Ok(())
    }

    pub fn rename_label(&mut self, oid: Oid, from: &str, to: &str) -> Bound<()> {
        let mut enumeration = self.user_type(oid);
        let at = place_of(&enumeration, from)?;
        check_label(&enumeration, to)?;
        self.check_not_in_composite(oid, "renaming a label of")?;
        let mut keys = self
            .before()
            .tables()
            .flat_map(|it| &it.partitioning)
            .flat_map(|it| &it.keys);
        if keys.any(|it| it.ty.scalar() == Type::Enum(oid.0)) {
            return Err(SqlError::unsupported(
                "renaming a label of a partition key's type",
            ));
        }
        enumeration.labels[at].name = to.to_owned();
        let (number, name) = (enumeration.labels[at].rank, to.into());
        let label = Value::Label(types::Label { number, name });
        self.put(enumeration);
        self.renew_copies_of(oid)?;
        self.respell_label_in_texts(oid, &label)?;
        let rename = Rename {
            ty: Type::Enum(oid.0),
            rank: number,
            from,
            to,
        };
        for table in self.before().tables() {
            self.rename_stored_label(table, &rename)?;
        }
        Ok(())
    }
}

pub fn named_by(what: &str, kind: &str, name: &str) -> SqlError {
    SqlError::unsupported(format!(
        "renaming or moving {what} that {kind} \"{name}\" names"
    ))
    .with_hint(format!(
        "Drop the {kind} first, and create it again afterwards, in one transaction."
    ))
}

/// Labels are equal if their ranks are, whatever their names.
pub(super) fn relabelled(value: &Value, label: &Value) -> Value {
    match value {
        Value::Array(array) if array.elements().contains(label) => {
            let renamed = array.map(array.ty(), |it| Ok(relabelled(it, label)));
            renamed.expect("its shape is the same").into()
        }
        _ if value == label => label.clone(),
        _ => value.clone(),
    }
}

fn place_of(enumeration: &UserType, name: &str) -> Bound<usize> {
    let place = enumeration.labels.iter().position(|it| it.name == name);
    place.ok_or_else(|| {
        let message = format!("\"{name}\" is not an existing enum label");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

fn check_label(enumeration: &UserType, name: &str) -> Bound<()> {
    if name.len() > MAX_NAME_BYTES {
        let detail = format!("Labels must be {MAX_NAME_BYTES} bytes or less.");
        let message = format!("invalid enum label \"{name}\"");
        return Err(SqlError::new(SqlState::INVALID_NAME, message).with_detail(detail));
    }
    if enumeration.label_named(name).is_some() {
        let message = format!("enum label \"{name}\" already exists");
        return refuse(SqlState::DUPLICATE_OBJECT, message);
    }
    Ok(())
}
