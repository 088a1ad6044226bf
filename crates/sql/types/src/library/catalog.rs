//! The functions by which tools learn about the database and the session.

use super::{Answer, Library};
use crate::identifier::{FOR_COLUMNS, FOR_FUNCTIONS, RESERVED};
use crate::numeric::Rounding;
use crate::{Guarded, Inquiry, Modifier, Numeric, Service, SqlError, Type, Value};

/// PostgreSQL's number for the one encoding that there is.
const UTF8: i64 = 6;

pub(super) fn define(library: &mut Library) {
    library.service(
        "ledgerline.check_index(regclass) -> int8",
        Service::CheckIndex,
    );
    inquiries(library);
    privileges(library);
    session(library);
    routines(library);
    constants(library);
    library.function("_pg_char_max_length(oid, int4) -> int4", |a| {
        let is_string = matches!(
            Type::from_oid(a.integer(0)? as u32),
            Some(Type::Varchar | Type::Bpchar)
        );
        let modifier = Modifier::from_number(a.integer(1)? as i32).filter(|_| is_string);
        Ok(modifier.map(|it| it.length() as i64))
    });
    library.function("pg_size_pretty(T) -> text for int8 numeric", |a| {
        let bytes = crate::expr::cast(&a[0], Type::Numeric, &a.style()?)?;
        match &bytes {
            Value::Numeric(bytes) => pretty_size(bytes),
            _ => Err(SqlError::ill_typed()),
        }
    });
    library.rows(
        "pg_options_to_table(text[]) -> (option_name text, option_value text)",
        |a| {
            let options = a.array(0)?.elements().iter().filter_map(Value::as_text);
            Ok(Vec::from_iter(options.map(
                |option| match option.split_once('=') {
                    Some((name, value)) => Ok(vec![name.into(), value.into()]),
                    None => Ok(vec![option.into(), Value::Null]),
                },
            )))
        },
    );
    library.rows("_pg_expandarray(anyarray) -> (x anyelement, n int4)", |a| {
        let numbered = a.array(0)?.elements().to_vec().into_iter().zip(1_i64..);
        Ok(numbered.map(|(element, number)| Ok(vec![element, number.into()])))
    });
    library.rows("pg_get_keywords() -> (word text, catcode char)", |_| {
        let lists = [(RESERVED, "R"), (FOR_FUNCTIONS, "T"), (FOR_COLUMNS, "C")];
        Ok(lists.into_iter().flat_map(|(words, code)| {
            (words.split_whitespace()).map(move |word| Ok(vec![word.into(), code.into()]))
        }))
    });
}

fn inquiries(library: &mut Library) {
    use Inquiry::*;
    for (declaration, answer, inquiry) in [
        (
            "pg_get_ruledef(oid, bool?) -> text",
            Value::Null,
            RuleDefinition,
        ),
        ("pg_my_temp_schema() -> oid", 0.into(), TemporarySchema),
    ] {
        library.former_constant(declaration, answer, Service::Catalog(inquiry));
    }
    let inquiries = [
        ("format_type(oid, int4) -> text", FormatType),
        ("oidvectortypes(oidvector) -> text", TypeList),
        ("pg_typeof(any) -> regtype with types", TypeOf),
        ("pg_get_expr(text, oid, bool?) -> text", Expression),
        ("pg_get_indexdef(oid) -> text", IndexDefinition),
        ("pg_get_indexdef(oid, int4, bool) -> text", IndexDefinition),
        (
            "pg_get_constraintdef(oid, bool?) -> text",
            ConstraintDefinition,
        ),
        (
            "pg_get_viewdef(T, bool?) -> text for oid text",
            ViewDefinition,
        ),
        ("pg_get_viewdef(oid, int4) -> text", ViewDefinition),
        ("pg_get_function_arguments(oid) -> text", FunctionArguments),
        ("pg_get_function_result(oid) -> text", FunctionResult),
        ("pg_get_serial_sequence(text, text) -> text", SerialSequence),
        ("pg_get_userbyid(oid) -> name", RoleName),
        (
            "obj_description shobj_description(oid, name?) -> text",
            Comment,
        ),
        ("col_description(oid, int4) -> text", ColumnComment),
        ("pg_table_is_visible(oid) -> bool", IsClassVisible),
        ("pg_type_is_visible(oid) -> bool", IsTypeVisible),
        ("current_schema() -> name", CurrentSchema),
        ("current_schemas(bool) -> name[]", CurrentSchemas),
        ("_pg_acl_lines(text[]) -> text[]", AclLines),
        ("acldefault(char, oid) -> text[]", DefaultPrivileges),
    ];
    for (declaration, inquiry) in inquiries {
        library.service(declaration, Service::Catalog(inquiry));
    }
    for ty in Type::ALL.into_iter().filter(|ty| ty.is_reference()) {
        let declaration = format!("to_{ty}(text) -> {ty}");
        library.service(&declaration, Service::Catalog(Find(ty)));
    }
}

fn privileges(library: &mut Library) {
    use Inquiry::Privilege;
    // The binder passes its argument through `_pg_acl_lines`.
    library.rows(
        "aclexplode(text[]) -> (grantor oid, grantee oid, privilege_type text, is_grantable bool)",
        |a| {
            let types = [Type::Oid, Type::Oid, Type::Text, Type::Boolean];
            let row = |line: &str| {
                line.split(' ')
                    .zip(types)
                    .map(|(it, ty)| crate::wire::parse(ty, it))
                    .collect::<Answer<Vec<_>>>()
            };
            Ok(Vec::from_iter(
                a.array(0)?
                    .elements()
                    .iter()
                    .filter_map(Value::as_text)
                    .map(row),
            ))
        },
    );
    let privileges = [
        ("has_database_privilege", Guarded::Database),
        ("has_schema_privilege", Guarded::Schema),
        ("has_table_privilege", Guarded::Table),
        ("has_any_column_privilege", Guarded::AnyColumn),
        ("has_sequence_privilege", Guarded::Sequence),
        ("has_type_privilege", Guarded::Type),
        ("has_function_privilege", Guarded::Function),
        ("pg_has_role", Guarded::Role),
    ];
    for (names, guarded) in privileges {
        for role in ["", "name, ", "oid, "] {
            let declaration = format!("{names}({role}T, text) -> bool for text oid");
            library.service(&declaration, Service::Catalog(Privilege(guarded)));
        }
    }
    for (role, table) in ["", "name, ", "oid, "]
        .into_iter()
        .flat_map(|it| [(it, "text"), (it, "oid")])
    {
        let declaration =
            format!("has_column_privilege({role}{table}, T, text) -> bool for text int2");
        library.service(&declaration, Service::Catalog(Privilege(Guarded::Column)));
    }
}

fn routines(library: &mut Library) {
    use Inquiry::*;
    let inquiries = [
        ("pg_get_functiondef(oid) -> text", FunctionDefinition),
        (
            "pg_get_function_identity_arguments(oid) -> text",
            FunctionIdentity,
        ),
        ("pg_get_function_sqlbody(oid) -> text", FunctionBody),
        ("pg_function_is_visible(oid) -> bool", IsFunctionVisible),
        ("pg_get_triggerdef(oid, bool?) -> text", TriggerDefinition),
    ];
    for (declaration, inquiry) in inquiries {
        library.service(declaration, Service::Catalog(inquiry));
    }
    library.service("pg_trigger_depth() -> int4", Service::TriggerDepth);
}

fn session(library: &mut Library) {
    library.service("current_setting(text, bool?) -> text", Service::Variable);
    library.service("set_config(text, text, bool) -> text", Service::SetVariable);
    library.service("current_user current_role user() -> name", Service::User);
    library.service("session_user() -> name", Service::SessionUser);
    library.service(
        "current_database current_catalog() -> name",
        Service::Database,
    );
    library.service("pg_backend_pid() -> int4", Service::ConnectionId);
    library.service("inet_client_addr() -> inet", Service::ClientAddress);
    library.service("inet_client_port() -> int4", Service::ClientPort);
    library.service("txid_current() -> int8", Service::TransactionId);
    library.service("pg_current_xact_id() -> xid8", Service::TransactionId);
}

/// Those whose answer is the same in every Ledgerline.
fn constants(library: &mut Library) {
    let constants: [(&str, Value); _] = [
        ("pg_is_in_recovery() -> bool", false.into()),
        ("pg_is_other_temp_schema(oid) -> bool", false.into()),
        ("getdatabaseencoding() -> name", "UTF8".into()),
        // All of these are in `pg_catalog`.
        (
            "pg_operator_is_visible pg_collation_is_visible \
          pg_opclass_is_visible pg_opfamily_is_visible pg_conversion_is_visible \
          pg_statistics_obj_is_visible(oid) -> bool",
            true.into(),
        ),
        // There is no such object.
        (
            "pg_get_statisticsobjdef pg_get_statisticsobjdef_columns(oid, bool?) -> text",
            Value::Null,
        ),
        ("pg_tablespace_location(oid) -> text", "".into()),
    ];
    for (declaration, answer) in constants {
        library.function(declaration, move |_| Ok(answer.clone()));
    }
    library.function("pg_encoding_to_char(int4) -> name", |a| {
        Ok(if a.integer(0)? == UTF8 { "UTF8" } else { "" })
    });
    library.function("pg_char_to_encoding(name) -> int4", |a| {
        Ok(if a.text(0)?.eq_ignore_ascii_case("UTF8") {
            UTF8
        } else {
            -1
        })
    });
    library.rows(
        "pg_partition_ancestors(regclass) -> (relid regclass)",
        |_| Ok(None::<Answer<Vec<Value>>>),
    );
}

/// In the smallest unit of which there are fewer than about ten thousand.
fn pretty_size(bytes: &Numeric) -> Answer<String> {
    const LIMIT: i128 = 10 << 10;
    if bytes.abs() < LIMIT.into() {
        return Ok(format!("{bytes} bytes"));
    }
    let divide = |number: &Numeric, by: i128, rounding| number.divide_to(&by.into(), 0, rounding);
    // Counting in halves of the unit leaves a bit to round by.
    let (mut halves, mut unit) = (divide(bytes, 512, Rounding::TowardZero)?, "kB");
    for larger in ["MB", "GB", "TB", "PB"] {
        if halves.abs() >= (2 * LIMIT - 1).into() {
            (halves, unit) = (divide(&halves, 1024, Rounding::TowardZero)?, larger);
        }
    }
    let rounded = divide(&halves, 2, Rounding::HalfAwayFromZero)?;
    Ok(format!("{rounded} {unit}"))
}
