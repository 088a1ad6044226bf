//! The functions that look something up in the catalog. Most are null if it is not there.

mod missing_types;
mod privileges;
mod references;

use catalog::{Oid, Relation};
use types::{Inquiry, Modifier, Pattern, SqlError, SqlState, Type, Value};

use crate::Mirror;
use crate::cell::Cell;
use crate::class::Class;
use crate::deparse::{Layout, Stored};
use crate::pg_catalog::{self, routines};

impl Mirror {
    pub fn answer(&self, inquiry: Inquiry, operands: &[Value]) -> Result<Value, SqlError> {
        let is_strict = !matches!(inquiry, Inquiry::FormatType | Inquiry::TypeOf);
        if is_strict && operands.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let given = Given(operands);
        Ok(match inquiry {
            Inquiry::Find(ty) => self.find_reference(ty, given.text(0).unwrap_or_default())?,
            Inquiry::Privilege(guarded) => self.has_privilege(guarded, operands)?.into(),
            Inquiry::PartitionKey => given.oid(0).and_then(|it| self.partition_key(it)).into(),
            Inquiry::PartitionConstraint => given
                .oid(0)
                .and_then(|it| self.partition_constraint(it))
                .into(),
            Inquiry::AclLines => self.acl_lines(operands.first())?,
            Inquiry::SerialSequence => self.serial_sequence(given)?.into(),
            _ => self.describe(inquiry, given).into(),
        })
    }

    /// Answers an inquiry that cannot fail.
    fn describe(&self, inquiry: Inquiry, given: Given<'_>) -> Option<Value> {
        let (oid, layout) = (given.oid(0), given.layout());
        Some(match inquiry {
            Inquiry::FormatType => self.shown_type(oid?, given.integer(1)).into(),
            Inquiry::TypeList => self.type_list(given.0.first()?)?.into(),
            Inquiry::TypeOf => {
                let ty = given.0.last()?.as_array()?.elements().first()?;
                self.label(Type::RegType, ty.as_integer()?).into()
            }
            Inquiry::Expression => self
                .stored_expression(&Stored::parse(given.text(0)?)?, layout)
                .into(),
            Inquiry::IndexDefinition => self.index_part(oid?, given.integer(1), layout).into(),
            Inquiry::ConstraintDefinition => self.any_constraint(oid?, layout).into(),
            Inquiry::ViewDefinition => {
                let named = || Some(self.class_written(given.text(0)?).ok()?.oid());
                self.view_definition(oid.or_else(named)?).into()
            }
            Inquiry::RoleName => {
                let unknown = format!("unknown (OID={})", oid?);
                self.role_name(oid?).unwrap_or(&unknown).into()
            }
            Inquiry::Comment => self.comment(oid?, given.text(1)).into(),
            Inquiry::ColumnComment => {
                let mut attributes = self.class(oid?)?.attributes().into_iter();
                attributes
                    .find(|it| Some(it.number.into()) == given.integer(1))?
                    .comment
                    .into()
            }
            Inquiry::IsPublishable => self
                .class(oid?)?
                .table()
                .is_some_and(|it| it.is_publishable())
                .into(),
            Inquiry::IdentityIndex => {
                let index = self.catalog().table(oid?)?.identity_index()?;
                self.label(Type::RegClass, index.oid.0.into()).into()
            }
            Inquiry::IsClassVisible => self.is_class_visible(self.class(oid?)?).into(),
            Inquiry::IsTypeVisible => self
                .is_type_visible(self.catalog().type_with_oid(oid?)?)
                .into(),
            Inquiry::CurrentSchema => self.schema_name(*self.named_path().first()?).into(),
            Inquiry::TemporarySchema => {
                (self.schema_named(catalog::PG_TEMP).unwrap_or(Oid(0))).value(Type::Oid)
            }
            Inquiry::CurrentSchemas => {
                let is_whole = given.0 == [true.into()];
                let path = if is_whole {
                    self.path()
                } else {
                    self.named_path()
                };
                Vec::from_iter(path.into_iter().map(|it| self.schema_name(it)))
                    .value(Type::Name.array()?)
            }
            Inquiry::DefaultPrivileges => self.default_privileges(given.text(0)?, given.oid(1)?)?,
            _ => self.describe_routine(inquiry, oid?, layout)?,
        })
    }

    fn describe_routine(&self, inquiry: Inquiry, oid: Oid, layout: Layout) -> Option<Value> {
        Some(match inquiry {
            Inquiry::FunctionArguments | Inquiry::FunctionIdentity | Inquiry::FunctionResult => {
                self.signature(inquiry, oid)?.into()
            }
            Inquiry::FunctionDefinition => {
                self.routine_definition(self.catalog().routine(oid)?).into()
            }
            Inquiry::FunctionBody => self.standard_body(self.catalog().routine(oid)?).into(),
            Inquiry::IsFunctionVisible => (self.catalog().routine(oid))
                .is_none_or(|it| self.is_routine_visible(it))
                .into(),
            Inquiry::RuleDefinition => self.rule_definition(oid, layout).into(),
            Inquiry::TriggerDefinition => {
                let (table, trigger) = self.catalog().trigger(oid)?;
                self.trigger_definition(table, trigger, layout).into()
            }
            _ => return None,
        })
    }

    fn any_constraint(&self, oid: Oid, layout: Layout) -> Option<String> {
        if let Some((_, check)) = self.catalog().domain_constraint(oid) {
            return self.domain_check_definition(check, layout);
        }
        if let Some((table, constraint)) = self.catalog().constraint(oid) {
            return Some(self.constraint_definition(table, constraint, layout));
        }
        let (_, trigger) = self.catalog().trigger(Oid(oid.0.checked_sub(1)?))?;
        let deferral = match trigger.deferral? {
            catalog::Deferral::NotDeferrable => "",
            catalog::Deferral::InitiallyImmediate => " DEFERRABLE",
            catalog::Deferral::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
        };
        Some(format!("TRIGGER{deferral}"))
    }

    fn type_list(&self, oids: &Value) -> Option<String> {
        let oids = Given(oids.as_array()?.elements());
        let names = (0..oids.0.len())
            .filter_map(|place| oids.oid(place))
            .map(|oid| self.shown_type(oid, None));
        let names = names.inspect(|_| base::effort::progress(references::EFFORT_FOR_A_NAME));
        Some(Vec::from_iter(names).join(", "))
    }

    /// A type's name, or what stands for one that there is not.
    fn shown_type(&self, oid: Oid, modifier: Option<i64>) -> String {
        let name = self.format_type(oid, modifier);
        name.unwrap_or_else(|| if oid == Oid(0) { "-" } else { "???" }.to_owned())
    }

    /// An index's definition, or else its column with this number.
    fn index_part(&self, index: Oid, number: Option<i64>, layout: Layout) -> Option<String> {
        let Relation::Index(table, index) = self.catalog().relation(index)? else {
            return None;
        };
        Some(
            match usize::try_from(number.unwrap_or(0)).ok()?.checked_sub(1) {
                None => self.index_definition(table, index, layout),
                Some(place) => (self.index_column(table, index, place, layout)).unwrap_or_default(),
            },
        )
    }

    /// A modifier of -1 says that there is none, and an absent one that it is not known.
    pub(crate) fn format_type(&self, oid: Oid, modifier: Option<i64>) -> Option<String> {
        if let Some((ty, domain)) = self.catalog().type_with_oid(oid)
            && (domain.is_some() || matches!(ty.scalar(), Composite(_)))
        {
            return Some(self.type_name(ty, domain));
        }
        let Some(ty) = self.type_of(oid) else {
            let pseudo = Pattern::pseudo_type_name(oid.0).map(str::to_owned);
            return pseudo.or_else(|| missing_types::format(oid, modifier));
        };
        use Type::*;
        Some(match (ty.scalar(), modifier) {
            // These are too small to hold a length or a precision.
            (Bpchar | Bit, None) | (Bpchar | Varchar, Some(0..=4)) | (Numeric, Some(0..4)) => {
                ty.to_string()
            }
            (
                Bpchar | Varchar | Numeric | Time | Timestamp | TimestampTz | Interval | Bit
                | Varbit,
                Some(it),
            ) => self.type_name(ty, Modifier::from_number(it as i32)),
            (scalar, Some(number @ 0..))
                if !scalar.is_integer() && !matches!(scalar, Boolean | Real | Double) =>
            {
                let brackets = if ty == scalar { "" } else { "[]" };
                format!("{}({number}){brackets}", self.type_name(scalar, None))
            }
            _ => self.type_name(ty, None),
        })
    }

    fn signature(&self, part: Inquiry, function: Oid) -> Option<String> {
        match (self.catalog().routine(function), part) {
            (Some(it), Inquiry::FunctionResult) => return self.routine_result(it),
            (Some(it), _) => {
                return Some(self.routine_arguments(it, part == Inquiry::FunctionArguments));
            }
            (None, _) => {}
        }
        let function = routines::function(function)?;
        let declaration = function.declaration();
        let name = |pattern: Pattern| self.format_type(Oid(pattern.oid()), None);
        if part == Inquiry::FunctionResult {
            let set = if function.returns_set() { "SETOF " } else { "" };
            return Some(set.to_owned() + &name(declaration.returns)?);
        }
        let names = declaration.parameters.iter().map(|it| name(it.pattern));
        Some(names.collect::<Option<Vec<_>>>()?.join(", "))
    }

    /// That on the object with this OID, which must be listed in `catalog` if that is given.
    fn comment(&self, oid: Oid, catalog: Option<&str>) -> Option<&str> {
        use pg_catalog::{PG_AUTHID, PG_CLASS, PG_CONSTRAINT, PG_DATABASE, PG_NAMESPACE, PG_TYPE};
        let all = self.catalog();
        let on_event = all.event_trigger(oid).and_then(|it| it.comment.as_deref());
        let on_rule = all.rewrite_rule(oid).and_then(|it| it.1.comment.as_deref());
        let comments = [
            (pg_catalog::event_triggers::PG_EVENT_TRIGGER, on_event),
            (pg_catalog::PG_REWRITE, on_rule),
            (
                pg_catalog::replication::PG_PUBLICATION,
                all.publication(oid).and_then(|it| it.comment.as_deref()),
            ),
            (
                pg_catalog::PG_PROC,
                all.routine(oid).and_then(|it| it.comment.as_deref()),
            ),
            (
                pg_catalog::PG_TRIGGER,
                all.trigger(oid).and_then(|it| it.1.comment.as_deref()),
            ),
            (
                PG_AUTHID,
                all.cluster().role(oid).and_then(|it| it.comment.as_deref()),
            ),
            (
                PG_CLASS,
                all.relation(oid).and_then(|it| Class::Made(it).comment()),
            ),
            (
                PG_CONSTRAINT,
                (all.constraint(oid)
                    .map(|it| it.1)
                    .or(all.domain_constraint(oid).map(|it| it.1)))
                .and_then(|it| it.comment.as_deref()),
            ),
            (
                PG_NAMESPACE,
                all.schema(oid).and_then(|it| it.comment.as_deref()),
            ),
            (
                PG_TYPE,
                (all.type_with_oid(oid).filter(|it| !self.is_array(*it)))
                    .and_then(|_| all.user_type(all.object_behind(oid)?)?.comment.as_deref()),
            ),
            (
                PG_DATABASE,
                all.cluster()
                    .database(oid)
                    .and_then(|it| it.comment.as_deref()),
            ),
        ];
        let (home, comment) = comments
            .into_iter()
            .find_map(|(home, it)| Some((home, it?)))?;
        let home = self.class(home)?.name();
        catalog
            .is_none_or(|catalog| catalog == home)
            .then_some(comment)
    }

    fn find_reference(&self, ty: Type, name: &str) -> Result<Value, SqlError> {
        use SqlState as State;
        match self.look_up(ty, name) {
            Ok(oid) => Ok(self.label(ty, oid.0.into()).into()),
            Err(error)
                if [
                    State::INVALID_NAME,
                    State::SYNTAX_ERROR,
                    State::INSUFFICIENT_PRIVILEGE,
                ]
                .contains(&error.state) =>
            {
                Err(error)
            }
            Err(_) => Ok(Value::Null),
        }
    }

    fn serial_sequence(&self, given: Given<'_>) -> Result<Option<String>, SqlError> {
        let class = self.class_written(given.text(0).unwrap_or_default())?;
        let name = given.text(1).unwrap_or_default();
        let Some(column) = class.table().and_then(|table| table.position_of(name)) else {
            let message = format!(
                "column \"{name}\" of relation \"{}\" does not exist",
                class.name()
            );
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
        };
        let table = class.oid();
        let owner = Some(catalog::Owner { table, column });
        let sequence = self.catalog().sequences().find(|it| it.owned_by == owner);
        Ok(sequence.map(|it| self.qualified(it.schema, &it.name)))
    }
}

/// A function's operands.
#[derive(Clone, Copy)]
struct Given<'a>(&'a [Value]);

impl<'a> Given<'a> {
    fn integer(self, place: usize) -> Option<i64> {
        match self.0.get(place)? {
            Value::Label(label) => Some(label.number),
            other => other.as_integer(),
        }
    }

    fn oid(self, place: usize) -> Option<Oid> {
        Some(Oid(self.integer(place)?.try_into().ok()?))
    }

    fn text(self, place: usize) -> Option<&'a str> {
        self.0.get(place)?.as_text()
    }

    fn layout(self) -> Layout {
        match self.0.last() {
            Some(Value::Boolean(true)) => Layout::Pretty,
            _ => Layout::Exact,
        }
    }
}
