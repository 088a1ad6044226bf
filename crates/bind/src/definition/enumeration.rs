//! Enums and their labels.
//!
//! A stored value is a label's rank and its name. Ranks never change, so adding a label touches no
//! row, but renaming one rewrites every table that may hold it.

use schema::{Enum, Label, Oid, Relation, Rule, Source, Table, ViewSource};
use syntax::ast::QualifiedName;
use syntax::ast::definition::LabelPlace;
use value::{Expr, SqlError, SqlState, Type, Value};

use super::editor::Editor;
use super::expression::quote_literal;
use super::naming::MAX_NAME_BYTES;
use super::refuse;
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
        let schema = self.home_of(name)?;
        self.check_type_name(schema, &name.name)?;
        let mut enumeration = Enum {
            oid: self.new_oid(),
            schema,
            name: name.name.clone(),
            owner: self.user(),
            acl: None,
            labels: Vec::new(),
            comment: None,
        };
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

    pub fn enumeration(&self, oid: Oid) -> Enum {
        Enum::clone(self.catalog().enumeration(oid).expect("it was found"))
    }

    pub fn add_label(&mut self, oid: Oid, name: &str, place: &LabelPlace) -> Bound<()> {
        let mut enumeration = self.enumeration(oid);
        self.insert_label(&mut enumeration, name, place)?;
        self.put(enumeration);
        Ok(())
    }

    fn insert_label(
        &mut self,
        enumeration: &mut Enum,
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
        let mut enumeration = self.enumeration(oid);
        let at = place_of(&enumeration, from)?;
        check_label(&enumeration, to)?;
        self.check_no_view_spells(oid, from)?;
        enumeration.labels[at].name = to.to_owned();
        let (number, name) = (enumeration.labels[at].rank, to.into());
        let label = Value::Label(value::Label { number, name });
        self.put(enumeration);
        for table in self.before().tables() {
            let mut renamed = Table::clone(table);
            let mut is_changed = false;
            for_each_expression(&mut renamed, |it| is_changed |= relabel(it, &label));
            for (position, column) in table.visible_columns() {
                if column.ty.scalar() == Type::Enum(oid.0) {
                    let value = self.relabelled(table, position, to)?;
                    let conversion = self.conversion(table.oid);
                    conversion.values.insert(position, value);
                    conversion.must_rewrite = true;
                }
            }
            // Labels are equal if their ranks are, so it takes a new version to show a change.
            if is_changed || self.conversions.contains_key(&table.oid) {
                renamed.version.0 += 1;
                self.put(renamed);
            }
        }
        Ok(())
    }

    /// A view is kept as text, in which a label cannot be told from any other string.
    fn check_no_view_spells(&self, oid: Oid, label: &str) -> Bound<()> {
        let literal = quote_literal(label);
        let is_of_it = |ty: Type| ty.scalar() == Type::Enum(oid.0);
        let has_it = |source: &ViewSource| match self.catalog().relation(source.relation) {
            Some(Relation::Table(it)) => it.columns.iter().any(|column| is_of_it(column.ty)),
            Some(Relation::View(it)) => it.columns.iter().any(|column| is_of_it(column.ty)),
            _ => false,
        };
        let mut views = self
            .catalog()
            .views()
            .filter(|it| it.query.contains(&*literal));
        match views.find(|it| it.mentions.contains(&oid) || it.sources.iter().any(has_it)) {
            None => Ok(()),
            Some(view) => Err(named_by_view("a label", &view.name)),
        }
    }
}

pub fn named_by_view(what: &str, view: &str) -> SqlError {
    SqlError::unsupported(format!(
        "renaming or moving {what} that view \"{view}\" names"
    ))
    .with_hint("Drop the view first, and create it again afterwards, in one transaction.")
}

fn for_each_expression(table: &mut Table, mut visit: impl FnMut(&mut Expr)) {
    for column in &mut table.columns {
        if let Source::Default(value) | Source::Generated(value) = &mut column.source {
            visit(value);
        }
    }
    for constraint in &mut table.constraints {
        if let Rule::Check(condition) = &mut constraint.rule {
            visit(condition);
        }
    }
    for index in &mut table.indexes {
        let keys = index.keys.iter_mut().map(|key| &mut key.value);
        keys.chain(&mut index.predicate).for_each(&mut visit);
    }
}

/// Spells `label` anew wherever `expr` has it, and says whether it does anywhere.
fn relabel(expr: &mut Expr, label: &Value) -> bool {
    match expr {
        Expr::Constant(Value::Array(array)) if array.elements().contains(label) => {
            let renamed = |it: &Value| Ok(if it == label { label } else { it }.clone());
            let renamed = array.map(array.ty(), renamed);
            *expr = Expr::Constant(renamed.expect("its shape is the same").into());
            true
        }
        Expr::Constant(value) if value == label => {
            *value = label.clone();
            true
        }
        Expr::Apply(_, operands) => {
            (operands.iter_mut()).fold(false, |has, it| relabel(it, label) | has)
        }
        _ => false,
    }
}

fn place_of(enumeration: &Enum, name: &str) -> Bound<usize> {
    let place = enumeration.labels.iter().position(|it| it.name == name);
    place.ok_or_else(|| {
        let message = format!("\"{name}\" is not an existing enum label");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

fn check_label(enumeration: &Enum, name: &str) -> Bound<()> {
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
