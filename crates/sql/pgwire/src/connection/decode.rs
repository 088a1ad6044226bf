//! What the messages of the extended protocol mean, apart from how their statements are run.
//!
//! The plain path (`extended`) and the template path (`template`) both decode with this, so they cannot
//! disagree on what a client has asked for. Nothing here waits, or changes the session.

use std::iter::repeat_n;
use std::rc::Rc;
use std::sync::Arc;

use catalog::Oid;
use engine::{Described, Description, Origin, Prepared, ResultColumn, SimpleStatement};
use types::time::Style;
use types::{SqlError, Type, Value};

use crate::encoding::Conversion;
use crate::wire::{Bare, Bind, Formats, Parse, Replies, violation};

const UNKNOWN_OID: u32 = 705;

/// A statement with its arguments, however it was sent.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub prepared: &'a Prepared,
    pub origin: Origin<'a>,
    pub parameters: &'a Arc<[Value]>,
    /// Whether it is run by an EXECUTE whose own text forbids logging its arguments.
    pub has_secret_arguments: bool,
}

impl<'a> From<&'a SimpleStatement> for Call<'a> {
    fn from(statement: &'a SimpleStatement) -> Self {
        Self {
            prepared: &statement.prepared,
            origin: statement.origin(),
            parameters: &statement.literals,
            has_secret_arguments: false,
        }
    }
}

/// A prepared statement with the values of its parameters: what a Bind makes.
#[derive(Clone)]
pub struct BoundStatement {
    pub statement: Rc<Described>,
    pub parameters: Arc<[Value]>,
}

impl BoundStatement {
    /// Reads and checks all of `bind`. `columns` are those of the statement's rows, if it has any.
    pub fn decode(
        bind: &Bind<'_>,
        statement: &Rc<Described>,
        columns: Option<&[ResultColumn]>,
        style: &Style,
        conversion: Conversion,
    ) -> Result<Self, SqlError> {
        let parameters = read_parameters(bind, &statement.description, style, conversion)?;
        if let Some(columns) = columns {
            bind.result_formats.check_count(columns.len(), "columns")?;
        }
        let statement = statement.clone();
        Ok(Self {
            statement,
            parameters,
        })
    }

    /// What an Execute runs. `None` if the statement's text was empty.
    pub fn call(&self) -> Option<Call<'_>> {
        Some(Call {
            prepared: self.statement.prepared.as_deref()?,
            origin: Origin::Bound(&self.statement.description),
            parameters: &self.parameters,
            has_secret_arguments: false,
        })
    }
}

/// The types that a Parse gives its leading parameters, with `None` for any that is to be inferred.
pub fn declared_types(parse: &Parse<'_>) -> Result<Vec<Option<Type>>, SqlError> {
    parse
        .parameter_oids
        .iter()
        .map(|&oid| declared_type(oid))
        .collect()
}

fn declared_type(oid: u32) -> Result<Option<Type>, SqlError> {
    match oid {
        0 | UNKNOWN_OID => Ok(None),
        _ => Oid(oid)
            .as_type()
            .map(Some)
            .ok_or_else(|| SqlError::unsupported(format_args!("the type with OID {oid}"))),
    }
}

/// The most memory that reading the parameters can take. An element of an array or of a document may
/// be sent in two bytes.
pub fn reading_bytes(bind: &Bind<'_>, types: &[Type]) -> usize {
    let cost = |(ty, bytes): (&Type, &Option<&[u8]>)| {
        let has_elements = ty.scalar() != *ty || *ty == Type::Jsonb;
        bytes.map_or(0, <[u8]>::len)
            * if has_elements {
                size_of::<Value>() / 2
            } else {
                1
            }
    };
    types.iter().zip(&bind.parameters).map(cost).sum()
}

fn read_parameters(
    bind: &Bind<'_>,
    description: &Description,
    style: &Style,
    conversion: Conversion,
) -> Result<Arc<[Value]>, SqlError> {
    let types = &description.parameters;
    let (given, needed) = (bind.parameters.len(), types.len());
    bind.parameter_formats.check_count(given, "parameters")?;
    if given != needed {
        return Err(violation(format!(
            "bind message supplies {given} parameters, but statement \"{}\" requires {needed}",
            bind.statement
        )));
    }
    if needed == 0 {
        return Ok(Arc::default());
    }
    // Filled in place, which takes one allocation where collecting results would take several.
    let mut parameters: Arc<[Value]> = repeat_n(Value::Null, needed).collect();
    for (index, value) in Arc::make_mut(&mut parameters).iter_mut().enumerate() {
        if let Some(bytes) = bind.parameters[index] {
            let (ty, format) = (types[index], bind.parameter_formats.of(index));
            *value = (conversion.value(ty, format, bytes))
                .and_then(|bytes| description.read_parameter(index, format, &bytes, style))
                .map_err(|error| error.with_context(format!("parameter ${}", index + 1)))?;
        }
    }
    Ok(parameters)
}

/// Answers a Describe of a statement or a portal whose rows have these `columns`.
pub fn describe_rows(columns: Option<&[ResultColumn]>, formats: &Formats, replies: &mut Replies) {
    match columns {
        Some(columns) => replies.row_description(columns, formats),
        None => replies.bare(Bare::NoData),
    }
}
