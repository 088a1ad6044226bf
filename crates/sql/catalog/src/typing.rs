//! What the catalog knows of a type: which object makes it, its fields, and its constraints.
//!
//! A type is given in full by a [`Type`] and a [`Modifier`], since only the latter tells a domain.

use std::collections::BTreeSet;

use types::{Expr, Modifier, Operation, Type, Value};

use crate::{Catalog, Column, Constraint, Domain, Form, Object, Oid, UserType};

pub type FullType = (Type, Option<Modifier>);

impl Object {
    /// The type that it is, or that its rows have.
    pub fn own_type(&self) -> Option<FullType> {
        let rows = (Type::Composite(self.oid().of_row_type().0), None);
        Some(match self {
            Self::UserType(it) => match &it.form {
                Form::Enum => (Type::Enum(it.oid.0), None),
                Form::Composite(_) => rows,
                Form::Domain(domain) => (domain.ty, Some(Modifier::domain(it.oid.0))),
            },
            Self::Table(_) | Self::View(_) => rows,
            Self::Extension(it) if it.name == "citext" => (Type::Citext, None),
            _ => return None,
        })
    }
}

/// Which of its domain's constraints a value is held to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guards {
    All,
    /// All but those that are `NOT VALID`, which an older value of the domain may break.
    Validated,
    None,
}

impl Catalog {
    /// The user type, table or view that has this name as a type.
    pub fn type_in(&self, schema: Oid, name: &str) -> Option<Object> {
        let made = self.user_type_in(schema, name).map(|it| it.oid);
        let made = made.or_else(|| Some(self.relation_in(schema, name)?.oid()));
        let oid = made.or_else(|| {
            Some(
                self.extension_named(name)
                    .filter(|it| it.schema == Some(schema))?
                    .oid,
            )
        })?;
        self.object(oid).filter(|it| it.own_type().is_some())
    }

    /// The domain that a type is, or is an array of.
    pub fn domain_of(&self, ty: Type, modifier: Option<Modifier>) -> Option<(&UserType, &Domain)> {
        let found = self.user_type(Oid(modifier?.as_domain()?))?;
        let domain = found
            .domain()
            .filter(|it| it.ty == ty || it.ty == ty.scalar())?;
        Some((found, domain))
    }

    /// The length or the precision that lies beneath any domains.
    pub fn base_modifier(&self, mut modifier: Option<Modifier>) -> Option<Modifier> {
        while let Some(oid) = modifier?.as_domain() {
            modifier = self.user_type(Oid(oid))?.domain()?.modifier;
        }
        modifier
    }

    /// The object that makes a type or its elements, unless that is built in.
    pub fn type_owner(&self, ty: Type, modifier: Option<Modifier>) -> Option<Oid> {
        match (self.domain_of(ty, modifier), ty.scalar()) {
            (Some((domain, _)), _) => Some(domain.oid),
            (None, Type::Citext) => Some(self.extension_named("citext")?.oid),
            (None, Type::Enum(oid) | Type::Composite(oid)) => self.object_behind(Oid(oid)),
            _ => None,
        }
    }

    /// A type's row in `pg_type`.
    pub fn type_oid(&self, ty: Type, modifier: Option<Modifier>) -> Oid {
        let domain = self.domain_of(ty, modifier);
        Oid(domain.map_or(ty.oid(), |(it, domain)| {
            it.oid.0 + u32::from(domain.ty != ty)
        }))
    }

    pub fn type_with_oid(&self, oid: Oid) -> Option<FullType> {
        if let Some(built_in) = Type::from_oid(oid.0) {
            return Some((built_in, None));
        }
        let (scalar, modifier) = self.object(self.object_behind(oid)?)?.own_type()?;
        let mut both = [scalar, scalar.array()?].into_iter();
        Some((
            both.find(|it| self.type_oid(*it, modifier) == oid)?,
            modifier,
        ))
    }

    /// The fields of a composite type.
    pub fn row_columns(&self, ty: Type) -> Option<Vec<Column>> {
        let Type::Composite(oid) = ty else {
            return None;
        };
        let field = |name: &str, ty, modifier, collation: &Option<String>| Column {
            modifier,
            collation: collation.clone(),
            ..Column::new(name, ty)
        };
        let visible = |all: &[Column]| {
            let visible = all.iter().filter(|it| it.is_visible());
            visible
                .map(|it| field(&it.name, it.ty, it.modifier, &it.collation))
                .collect()
        };
        match self.object(self.object_behind(Oid(oid))?)? {
            Object::Table(table) => Some(visible(&table.columns)),
            Object::UserType(it) => it.attributes().map(visible),
            Object::View(view) => Some(
                (view.columns.iter())
                    .map(|it| field(&it.name, it.ty, it.modifier, &it.collation))
                    .collect(),
            ),
            _ => None,
        }
    }

    /// The objects that make a type, or any type within it or beneath it.
    pub fn types_within(&self, ty: Type, modifier: Option<Modifier>) -> BTreeSet<Oid> {
        let (mut found, mut ahead) = (BTreeSet::new(), vec![(ty, modifier)]);
        while let Some((ty, modifier)) = ahead.pop() {
            if !self
                .type_owner(ty, modifier)
                .is_some_and(|it| found.insert(it))
            {
                continue;
            }
            match self.domain_of(ty, modifier) {
                Some((_, domain)) => ahead.push((domain.ty, domain.modifier)),
                None => {
                    let fields = self.row_columns(ty.scalar()).unwrap_or_default();
                    ahead.extend(fields.iter().map(|it| (it.ty, it.modifier)));
                }
            }
        }
        found
    }

    /// `value`, which fails unless it meets the constraints of the type, if that is a domain or an array of one.
    pub fn constrain(&self, value: Expr, ty: Type, modifier: Option<Modifier>) -> Expr {
        self.constrain_by(Guards::All, value, (ty, modifier))
    }

    pub fn constrain_by(&self, which: Guards, value: Expr, (ty, modifier): FullType) -> Expr {
        let Some(domain) = modifier.filter(|_| self.domain_of(ty, modifier).is_some()) else {
            return value;
        };
        let operands = [value]
            .into_iter()
            .chain(self.some_guards(which, (ty, modifier)));
        Expr::Apply(Operation::Guarded(ty, domain), operands.collect())
    }

    /// In PostgreSQL's order: those of the base first, and then by name.
    pub fn guards(&self, ty: Type, modifier: Option<Modifier>) -> Vec<Expr> {
        self.some_guards(Guards::All, (ty, modifier))
    }

    pub fn some_guards(&self, which: Guards, (ty, modifier): FullType) -> Vec<Expr> {
        let Some((named, domain)) = self
            .domain_of(ty, modifier)
            .filter(|_| which != Guards::None)
        else {
            return Vec::new();
        };
        let mut guards = self.some_guards(which, (domain.ty, domain.modifier));
        if domain.is_not_null {
            guards.insert(0, domain.guard(&named.name, None));
        }
        let mut checks = Vec::from_iter(&domain.constraints);
        checks.retain(|it| it.is_validated || which == Guards::All);
        checks.sort_by_key(|it| &it.name);
        guards.extend(
            checks
                .into_iter()
                .map(|it| domain.guard(&named.name, Some(it))),
        );
        match ty == domain.ty {
            true => guards,
            false => for_each_element(ty, guards),
        }
    }

    /// Those of the fields of a composite value, or of an array of them, that has just been read.
    pub fn field_guards(&self, ty: Type) -> Vec<Expr> {
        if ty != ty.scalar() {
            return for_each_element(ty, self.field_guards(ty.scalar()));
        }
        let mut all = Vec::new();
        for (place, field) in self.row_columns(ty).iter().flatten().enumerate() {
            let guards = [
                self.field_guards(field.ty),
                self.guards(field.ty, field.modifier),
            ]
            .concat();
            if !guards.is_empty() {
                let value = Expr::Apply(Operation::Field(place), vec![subject(ty)])
                    .guarded(field.ty, guards);
                let is_null = Expr::Apply(Operation::IsNull, vec![subject(ty)]);
                all.push(Expr::Apply(
                    Operation::Case,
                    vec![is_null, Expr::Constant(Value::Null), value],
                ));
            }
        }
        all
    }

    /// See [`Column::domain_default`].
    pub fn domain_default(&self, ty: Type, modifier: Option<Modifier>) -> Option<Expr> {
        let (_, domain) = self.domain_of(ty, modifier)?;
        let default = domain.default.as_ref().filter(|_| domain.ty == ty);
        let default = default.map_or(Expr::Constant(Value::Null), Expr::unmarked);
        let default = match self.base_modifier(modifier) {
            Some(base) => Expr::Apply(Operation::Fit(ty, base), vec![default]),
            None => default,
        };
        Some(self.constrain(default, ty, modifier))
    }

    /// Gives each column of a table, or of a view's facade, its [`Column::domain_default`](crate::Column).
    pub fn settle_domains(&self, table: &mut std::rc::Rc<crate::Table>) {
        for at in 0..table.columns.len() {
            let column = &table.columns[at];
            let default = self.domain_default(column.ty, column.modifier);
            if default != column.domain_default {
                std::rc::Rc::make_mut(table).columns[at].domain_default = default;
            }
        }
    }
}

impl Domain {
    /// That of one of its checks, or else of its `NOT NULL`. `name` is its own.
    pub fn guard(&self, name: &str, check: Option<&Constraint>) -> Expr {
        let is_null = Expr::Apply(Operation::IsNull, vec![subject(self.ty)]);
        let condition = check.and_then(Constraint::condition);
        let condition =
            condition.map_or(Expr::Apply(Operation::Not, vec![is_null]), Expr::unmarked);
        // A statement may cast to one domain thousands of times.
        base::effort::progress(size_of::<Expr>() * condition.node_count());
        condition.guard(name, check.map(|it| &*it.name))
    }
}

fn subject(ty: Type) -> Expr {
    Expr::Apply(Operation::Subject(ty), Vec::new())
}

fn for_each_element(array: Type, mut guards: Vec<Expr>) -> Vec<Expr> {
    if guards.is_empty() {
        return guards;
    }
    guards.insert(0, subject(array));
    vec![Expr::Apply(Operation::EachGuarded, guards)]
}
