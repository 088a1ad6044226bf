//! Calls of the routines that users have defined, and the statements inside those.

mod aggregate;
mod call;
mod cursor_overloads;
mod inline;
mod old_overloads;
mod overloads;
mod renewal;
mod standard;
mod template;
mod types;
mod variables;

pub use self::types::{
    FieldModifiers, ValueType, conversion, declared_collation, declared_type, fields_of,
    row_type_of, settle,
};
pub(crate) use aggregate::AggregateInput;
pub use call::support_call;
pub use inline::inline_calls;
pub(crate) use overloads::Reading;
pub use overloads::rivals_of;
pub use renewal::with_renewed_calls;
pub(crate) use renewal::{plain_names, renew_calls_in, renew_index};
pub use standard::{BoundBody, bind_body, bind_in_body, inputs_of, on_path, with_bindings};
pub use template::read_templates;
pub use variables::{Environment, VariableName};
