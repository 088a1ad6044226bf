//! Composite types, and the rules that they share with the row types of tables and views.
//!
//! A stored value carries the names and the types of its fields. So a type's fields cannot change
//! while a definition uses it.

use catalog::{Catalog, Column, Form, FullType, Object, Oid, UserType, View};
use parser::ast::QualifiedName;
use parser::ast::definition::{Action, ColumnAction, ColumnDefinition};
use types::{Expr, Operation, SqlError, SqlState, Type, Value};

use super::column::{MAX_COLUMNS, check_storable, forget};
use super::editor::Editor;

use super::{options, refuse};
use crate::Bound;

/// A composite type's own fields, and those of all the composite types inside it.
const MAX_NESTED_FIELDS: usize = 10_000;
const MAX_NESTING: usize = 16;

impl Editor<'_> {
    pub fn create_composite(
        &mut self,
        name: &QualifiedName,
        definitions: &[ColumnDefinition],
    ) -> Bound<()> {
        let (named, mut attributes) = (self.new_type(name)?, Vec::new());
        self.check_relation_name(named.schema, &named.name)?;
        for definition in definitions {
            append(&mut attributes, self.bare_column(definition)?)?;
        }
        self.put(UserType {
            form: Form::Composite(attributes),
            ..named
        });
        Ok(())
    }

    pub fn alter_composite(&mut self, oid: Oid, action: &Action) -> Bound<()> {
        let mut named = self.user_type(oid);
        let Form::Composite(attributes) = &mut named.form else {
            return refuse(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{}\" is not a composite type", named.name),
            );
        };
        match action {
            Action::AddColumn { column, .. } => append(attributes, self.bare_column(column)?)?,
            Action::DropColumn {
                name, if_exists, ..
            } => {
                if let Some(at) = self.excuse(*if_exists, place_of(attributes, name))? {
                    forget(&mut attributes[at]);
                }
            }
            Action::Column(from, ColumnAction::Rename(to)) => {
                let at = place_of(attributes, from)?;
                check_name(attributes, to)?;
                attributes[at].name.clone_from(to);
            }
            Action::Column(
                name,
                ColumnAction::SetType {
                    type_name,
                    collation,
                    ..
                },
            ) => {
                let at = place_of(attributes, name)?;
                let attribute = &mut attributes[at];
                (attribute.ty, attribute.modifier) = self.type_named(type_name)?;
                check_storable(name, attribute.ty)?;
                attribute.collation = options::collation(collation.as_deref(), attribute.ty)?;
            }
            _ => {
                return refuse(
                    SqlState::WRONG_OBJECT_TYPE,
                    format!("{} is not an enum", named.name),
                );
            }
        }
        self.put(named);
        Ok(())
    }

    /// Many clauses can change the fields of a row type, so this goes by the statement's outcome.
    pub fn check_row_types(&self) -> Bound<()> {
        let (before, after) = (self.before(), self.catalog());
        for object in self.touched.iter().filter_map(|it| after.object(*it)) {
            let Some((ty @ Type::Composite(_), None)) = object.own_type() else {
                continue;
            };
            let (oid, name) = (object.oid(), object.name());
            let (old, new) = (before.row_columns(ty), after.row_columns(ty));
            if old == new {
                continue;
            }
            let holds_it = |(ty, modifier)| after.types_within(ty, modifier).contains(&oid);
            if new
                .iter()
                .flatten()
                .any(|it| holds_it((it.ty, it.modifier)))
            {
                let message = format!("composite type {name} cannot be made a member of itself");
                return refuse(SqlState::INVALID_TABLE_DEFINITION, message);
            }
            count_fields(after, ty, MAX_NESTING, &mut 0)?;
            let mut others = after
                .objects()
                .filter(|it| old.is_some() && it.oid() != oid);
            let change = old.as_deref().zip(new.as_deref());
            let is_user = |it: &Object| {
                row_types_in(it).into_iter().any(holds_it)
                    || matches!((it.query(), change), (Some(view), Some(change)) if would_misread(after, view, oid, change))
                    || matches!(it, Object::Routine(it) if loses_a_field(it, oid, before, after))
            };
            if let Some(user) = others.find(|it| is_user(it)) {
                let (kind, user) = (user.kind_word(), user.name());
                return Err(SqlError::unsupported(format!(
                    "changing the fields of type \"{name}\" while {kind} \"{user}\" uses it"
                )));
            }
        }
        Ok(())
    }

    /// Refuses a `deed`, such as "renaming a label of", if values of the type may be kept inside composite ones.
    pub fn check_not_in_composite(&self, oid: Oid, deed: &str) -> Bound<()> {
        let catalog = self.catalog();
        let holds_it = |(ty, _)| catalog.types_within(ty, None).contains(&oid);
        match catalog
            .objects()
            .find(|it| row_types_in(it).into_iter().any(holds_it))
        {
            None => Ok(()),
            Some(user) => Err(SqlError::unsupported(format!(
                "{deed} a type that \"{}\" keeps inside a composite value",
                user.name()
            ))),
        }
    }
}

/// Whether a field of `owner` that the body of `routine` reads has gone, or has another type.
fn loses_a_field(
    routine: &catalog::Routine,
    owner: Oid,
    before: &Catalog,
    after: &Catalog,
) -> bool {
    let kind = |catalog: &Catalog, at: usize| {
        let field = catalog.stored_columns(owner).get(at)?;
        Some((field.is_visible(), field.ty, field.modifier))
    };
    let mut used = routine
        .bindings()
        .into_iter()
        .flat_map(|it| it.columns_used());
    used.any(|(of, at)| of == owner && kind(before, at) != kind(after, at))
}

/// Whether the text of `view` could mean something else, once the fields of `owner` go from `old` to `new`.
fn would_misread(
    catalog: &Catalog,
    view: &View,
    owner: Oid,
    (old, new): (&[Column], &[Column]),
) -> bool {
    let Some(row) = view.row_of(owner) else {
        let routines = view.mentions.iter().filter_map(|it| catalog.routine(*it));
        let mut types = routines
            .flat_map(|it| catalog.used_by(it))
            .filter_map(|it| catalog.object(it)?.own_type());
        return view.rows.is_none()
            && types.any(|(ty, domain)| catalog.types_within(ty, domain).contains(&owner));
    };
    let Ok(spelling) = parser::spelling(&view.query) else {
        return true;
    };
    let is_lost = |it: &Column| row.read.contains(&it.name) && !new.contains(it);
    let could_capture = |it: &Column| {
        old.iter().all(|known| known.name != it.name)
            && (spelling.words.contains(&it.name) || spelling.has_natural_join || spelling.has_star)
    };
    let aliased = |all| <[Column]>::iter(all).take(row.aliased).map(|it| &it.name);
    old.iter().any(is_lost) || new.iter().any(could_capture) || !aliased(old).eq(aliased(new))
}

/// The composite types, and the arrays of those, whose values an object keeps or makes.
pub(super) fn row_types_in(object: &Object) -> Vec<FullType> {
    let mut found = Vec::new();
    let mut note =
        |ty: Type| found.extend(matches!(ty.scalar(), Type::Composite(_)).then_some((ty, None)));
    match object {
        Object::Table(table) => {
            table.columns.iter().for_each(|it| note(it.ty));
            (object.query().iter().flat_map(|it| &it.types)).for_each(|it| note(it.ty));
            let conditions = table.conditions();
            table
                .expressions()
                .chain(conditions)
                .for_each(|it| each_type(it, &mut note));
        }
        Object::View(view) => (view
            .columns
            .iter()
            .map(|it| it.ty)
            .chain(view.types.iter().map(|it| it.ty)))
        .for_each(note),
        Object::Routine(it) => {
            let literals = it.bindings().into_iter().flat_map(|it| &it.literals);
            literals.for_each(|it| note(it.ty));
            let defaults = it.parameters.iter().flat_map(|it| &it.default);
            defaults.for_each(|it| each_type(&it.0, &mut note));
        }
        Object::UserType(it) => {
            let attributes = it.attributes().into_iter().flatten().map(|it| it.ty);
            attributes
                .chain(it.domain().map(|it| it.ty))
                .for_each(&mut note);
            (it.domain().into_iter().flat_map(|it| it.expressions()))
                .for_each(|it| each_type(it, &mut note));
        }
        _ => {}
    }
    found
}

fn each_type(expr: &Expr, visit: &mut impl FnMut(Type)) {
    match expr {
        Expr::Constant(Value::Array(array)) => visit(array.ty()),
        Expr::Apply(Operation::Written(ty) | Operation::Array(ty), _) => visit(*ty),
        _ => {}
    }
    expr.operands().iter().for_each(|it| each_type(it, visit));
}

fn count_fields(catalog: &Catalog, ty: Type, levels: usize, count: &mut usize) -> Bound<()> {
    for field in catalog.row_columns(ty.scalar()).iter().flatten() {
        *count += 1;
        if *count > MAX_NESTED_FIELDS || levels == 0 {
            let message = format!(
                "a row can have at most {MAX_NESTED_FIELDS} nested fields, at most {MAX_NESTING} deep"
            );
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        }
        count_fields(catalog, field.ty, levels - 1, count)?;
    }
    Ok(())
}

fn append(attributes: &mut Vec<Column>, attribute: Column) -> Bound<()> {
    check_name(attributes, &attribute.name)?;
    check_storable(&attribute.name, attribute.ty)?;
    if attributes.len() >= MAX_COLUMNS {
        return refuse(
            SqlState::TOO_MANY_COLUMNS,
            format!("types can have at most {MAX_COLUMNS} attributes"),
        );
    }
    let number = attributes.len() as i16 + 1;
    attributes.push(Column {
        number,
        ..attribute
    });
    Ok(())
}

fn place_of(attributes: &[Column], name: &str) -> Bound<usize> {
    let place = attributes
        .iter()
        .position(|it| it.is_visible() && it.name == name);
    place.ok_or_else(|| {
        SqlError::new(
            SqlState::UNDEFINED_COLUMN,
            format!("column \"{name}\" does not exist"),
        )
    })
}

fn check_name(attributes: &[Column], name: &str) -> Bound<()> {
    match place_of(attributes, name) {
        Ok(_) => Err(crate::relation::repeated_column(name)),
        Err(_) => Ok(()),
    }
}
