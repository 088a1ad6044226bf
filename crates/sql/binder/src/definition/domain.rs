//! CREATE DOMAIN and ALTER DOMAIN.
//!
//! A domain's constraints are copied, as guards, into each expression that makes one of its values,
//! so that shards can keep them. A change to them is therefore a change to every [stored copy](super::copies).

use catalog::{Column, Constraint, Domain, Form, Oid, Rule, UserType};
use parser::ast::QualifiedName;
use parser::ast::definition::{
    self as ast, Action, ColumnAction, ColumnDefinition, ColumnSource, ConstraintKind,
};
use types::{Expr, Operation, SqlError, SqlState, Type, Value};

use super::editor::Editor;
use super::{Work, naming, refuse};
use crate::Bound;
use crate::scope::{Typed, syntax_error};

/// Guards are gathered by recursion, and hold those of each domain that a check casts to.
const MAX_TYPES_BENEATH: usize = 100;
const MAX_GUARD_NODES: usize = 10_000;

impl Editor<'_> {
    pub fn create_domain(
        &mut self,
        name: &QualifiedName,
        definition: &ColumnDefinition,
    ) -> Bound<()> {
        let (mut named, column) = (self.new_type(name)?, self.bare_column(definition)?);
        let Column {
            ty,
            modifier,
            is_not_null,
            ..
        } = column;
        if matches!(ty.scalar(), Type::Record | Type::Void) {
            return refuse(
                SqlState::DATATYPE_MISMATCH,
                format!("\"{ty}\" is not a valid base type for a domain"),
            );
        }
        if column.collation.is_some() {
            return Err(
                SqlError::unsupported("COLLATE on a domain").with_hint("Put it on each column.")
            );
        }
        if self.catalog().types_within(ty, modifier).len() > MAX_TYPES_BENEATH {
            let message = format!("a domain can rest on at most {MAX_TYPES_BENEATH} other types");
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        }
        let default = match &definition.source {
            None => self
                .catalog()
                .domain_of(ty, modifier)
                .filter(|it| it.1.ty == ty)
                .and_then(|it| it.1.default.clone()),
            Some(ColumnSource::Default(value)) => unless_null(self.default(value, &column)?),
            Some(_) => {
                return Err(syntax_error(
                    "a domain cannot be serial, an identity or generated",
                ));
            }
        };
        let mut domain = Domain {
            ty,
            modifier,
            is_not_null,
            default,
            constraints: Vec::new(),
        };
        for constraint in &definition.constraints {
            let constraint = self.domain_check(&named.name, &domain, constraint)?;
            domain.constraints.push(constraint);
        }
        named.form = Form::Domain(domain);
        self.put(named);
        Ok(())
    }

    fn domain_check(
        &mut self,
        of: &str,
        domain: &Domain,
        written: &ast::Constraint,
    ) -> Bound<Constraint> {
        let ConstraintKind::Check(condition) = &written.kind else {
            return Err(syntax_error(
                "only check constraints are possible for domains",
            ));
        };
        let subject = Expr::Apply(Operation::Subject(domain.ty), Vec::new());
        let subject = Typed {
            modifier: domain.modifier,
            ..Typed::new(subject, domain.ty)
        };
        let condition = self.check_of(condition, None, Some(subject))?;
        if condition.node_count() > MAX_GUARD_NODES || condition.depth() > parser::MAX_NESTING {
            return refuse(
                SqlState::STATEMENT_TOO_COMPLEX,
                "the domain's check constraint is too large",
            );
        }
        let is_taken = |name: &str| place_of(of, domain, name).is_ok();
        let name =
            (written.name.clone()).unwrap_or_else(|| naming::choose(of, &[], "check", is_taken));
        check_name(of, domain, &name)?;
        Ok(Constraint {
            oid: self.new_oid(),
            name,
            rule: Rule::Check(condition),
            is_validated: !written.is_not_valid,
            is_no_inherit: false,
            comment: None,
        })
    }

    pub fn alter_domain(&mut self, oid: Oid, action: &Action) -> Bound<()> {
        let named = self.user_type(oid);
        let (of, mut domain) = (
            &*named.name,
            named.domain().expect("it was found as one").clone(),
        );
        let mut unproven = None;
        match action {
            Action::Column(_, ColumnAction::SetDefault(value)) => {
                let column = Column {
                    modifier: domain.modifier,
                    ..Column::new(of, domain.ty)
                };
                let value = value.as_ref().map(|it| self.default(it, &column));
                domain.default = value.transpose()?.and_then(unless_null);
            }
            Action::Column(_, nullity) => {
                domain.is_not_null = *nullity == ColumnAction::SetNotNull;
                unproven = domain.is_not_null.then(|| domain.guard(of, None));
            }
            Action::AddConstraint(written) => {
                let check = self.domain_check(of, &domain, written)?;
                unproven = check.is_validated.then(|| domain.guard(of, Some(&check)));
                domain.constraints.push(check);
            }
            Action::ValidateConstraint(name) => {
                let place = place_of(of, &domain, name)?;
                domain.constraints[place].is_validated = true;
                unproven = Some(domain.guard(of, Some(&domain.constraints[place])));
            }
            Action::RenameConstraint(from, to) => {
                let place = place_of(of, &domain, from)?;
                check_name(of, &domain, to)?;
                domain.constraints[place].name.clone_from(to);
            }
            Action::DropConstraint {
                name, if_exists, ..
            } => {
                self.excuse(*if_exists, place_of(of, &domain, name))?;
                domain.constraints.retain(|it| it.name != *name);
            }
            _ => return Err(SqlError::unsupported("this action on a domain")),
        }
        self.put(UserType {
            form: Form::Domain(domain),
            ..named
        });
        self.renew_copies_of(oid)?;
        unproven.map_or(Ok(()), |guard| self.prove(oid, &guard))
    }

    pub fn comment_on_domain_constraint(
        &mut self,
        oid: Oid,
        name: &str,
        text: Option<String>,
    ) -> Bound<()> {
        let mut named = self.user_type(oid);
        if let Form::Domain(domain) = &mut named.form {
            let place = place_of(&named.name, domain, name)?;
            domain.constraints[place].comment = text;
        }
        self.put(named);
        Ok(())
    }

    /// Has every stored value of a domain checked by `guard`.
    fn prove(&mut self, domain: Oid, guard: &Expr) -> Bound<()> {
        let catalog = self.names.catalog.clone();
        let own = self.object(domain).own_type().map(|it| it.0);
        for table in catalog.tables() {
            for (at, column) in table.visible_columns() {
                if !catalog
                    .types_within(column.ty, column.modifier)
                    .contains(&domain)
                {
                    continue;
                }
                if own != Some(column.ty) {
                    let (ty, table, column) =
                        (self.user_type(domain).name, &table.name, &column.name);
                    let message = format!(
                        "cannot alter type \"{ty}\" because column \"{table}.{column}\" uses it"
                    );
                    return refuse(SqlState::FEATURE_NOT_SUPPORTED, message);
                }
                let value = Expr::Column(at).guarded(column.ty, vec![guard.clone()]);
                self.work.push(Work::Guard {
                    table: table.oid,
                    value,
                });
            }
        }
        Ok(())
    }
}

fn unless_null(default: Expr) -> Option<Expr> {
    Some(default).filter(|it| *it != Expr::Constant(Value::Null))
}

fn place_of(of: &str, domain: &Domain, name: &str) -> Bound<usize> {
    domain
        .constraints
        .iter()
        .position(|it| it.name == name)
        .ok_or_else(|| {
            let message = format!("constraint \"{name}\" of domain \"{of}\" does not exist");
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        })
}

fn check_name(of: &str, domain: &Domain, name: &str) -> Bound<()> {
    if place_of(of, domain, name).is_err() {
        return Ok(());
    }
    refuse(
        SqlState::DUPLICATE_OBJECT,
        format!("constraint \"{name}\" for domain \"{of}\" already exists"),
    )
}
