//! The errors that a client sees, in the shape of PostgreSQL's `ErrorResponse`.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

/// A five-character SQLSTATE. The constants bear PostgreSQL's condition names.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

impl SqlState {
    pub const SUCCESSFUL_COMPLETION: Self = Self(*b"00000");
    pub const CONNECTION_FAILURE: Self = Self(*b"08006");
    pub const PROTOCOL_VIOLATION: Self = Self(*b"08P01");
    pub const FEATURE_NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const CARDINALITY_VIOLATION: Self = Self(*b"21000");
    pub const DATA_EXCEPTION: Self = Self(*b"22000");
    pub const STRING_DATA_RIGHT_TRUNCATION: Self = Self(*b"22001");
    pub const WARNING: Self = Self(*b"01000");
    pub const PRIVILEGE_NOT_REVOKED: Self = Self(*b"01006");
    pub const PRIVILEGE_NOT_GRANTED: Self = Self(*b"01007");
    pub const INVALID_GRANT_OPERATION: Self = Self(*b"0LP01");
    pub const NUMERIC_VALUE_OUT_OF_RANGE: Self = Self(*b"22003");
    pub const NULL_VALUE_NOT_ALLOWED: Self = Self(*b"22004");
    pub const INVALID_DATETIME_FORMAT: Self = Self(*b"22007");
    pub const DATETIME_FIELD_OVERFLOW: Self = Self(*b"22008");
    pub const INVALID_TIME_ZONE_DISPLACEMENT_VALUE: Self = Self(*b"22009");
    pub const INVALID_USE_OF_ESCAPE_CHARACTER: Self = Self(*b"2200C");
    pub const ZERO_LENGTH_CHARACTER_STRING: Self = Self(*b"2200F");
    pub const SEQUENCE_GENERATOR_LIMIT_EXCEEDED: Self = Self(*b"2200H");
    pub const SUBSTRING_ERROR: Self = Self(*b"22011");
    pub const DIVISION_BY_ZERO: Self = Self(*b"22012");
    pub const INTERVAL_FIELD_OVERFLOW: Self = Self(*b"22015");
    pub const INVALID_REGULAR_EXPRESSION: Self = Self(*b"2201B");
    pub const INVALID_ARGUMENT_FOR_LOGARITHM: Self = Self(*b"2201E");
    pub const INVALID_ARGUMENT_FOR_POWER_FUNCTION: Self = Self(*b"2201F");
    pub const INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION: Self = Self(*b"2201G");
    pub const INVALID_PRECEDING_OR_FOLLOWING_SIZE: Self = Self(*b"22013");
    pub const INVALID_ARGUMENT_FOR_NTILE: Self = Self(*b"22014");
    pub const INVALID_ARGUMENT_FOR_NTH_VALUE: Self = Self(*b"22016");
    pub const INVALID_ROW_COUNT_IN_LIMIT_CLAUSE: Self = Self(*b"2201W");
    pub const INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE: Self = Self(*b"2201X");
    pub const CHARACTER_NOT_IN_REPERTOIRE: Self = Self(*b"22021");
    pub const INVALID_PARAMETER_VALUE: Self = Self(*b"22023");
    pub const INVALID_ESCAPE_SEQUENCE: Self = Self(*b"22025");
    pub const ARRAY_SUBSCRIPT_ERROR: Self = Self(*b"2202E");
    pub const INVALID_ARGUMENT_FOR_SQL_JSON_DATETIME_FUNCTION: Self = Self(*b"22031");
    pub const INVALID_SQL_JSON_SUBSCRIPT: Self = Self(*b"22033");
    pub const NON_NUMERIC_SQL_JSON_ITEM: Self = Self(*b"22036");
    pub const SINGLETON_SQL_JSON_ITEM_REQUIRED: Self = Self(*b"22038");
    pub const SQL_JSON_ARRAY_NOT_FOUND: Self = Self(*b"22039");
    pub const SQL_JSON_MEMBER_NOT_FOUND: Self = Self(*b"2203A");
    pub const SQL_JSON_NUMBER_NOT_FOUND: Self = Self(*b"2203B");
    pub const SQL_JSON_OBJECT_NOT_FOUND: Self = Self(*b"2203C");
    pub const INVALID_TEXT_REPRESENTATION: Self = Self(*b"22P02");
    pub const INVALID_BINARY_REPRESENTATION: Self = Self(*b"22P03");
    pub const BAD_COPY_FILE_FORMAT: Self = Self(*b"22P04");
    pub const UNTRANSLATABLE_CHARACTER: Self = Self(*b"22P05");
    pub const NOT_NULL_VIOLATION: Self = Self(*b"23502");
    pub const FOREIGN_KEY_VIOLATION: Self = Self(*b"23503");
    pub const UNIQUE_VIOLATION: Self = Self(*b"23505");
    pub const CHECK_VIOLATION: Self = Self(*b"23514");
    pub const ACTIVE_SQL_TRANSACTION: Self = Self(*b"25001");
    pub const READ_ONLY_SQL_TRANSACTION: Self = Self(*b"25006");
    pub const NO_ACTIVE_SQL_TRANSACTION: Self = Self(*b"25P01");
    pub const IN_FAILED_SQL_TRANSACTION: Self = Self(*b"25P02");
    pub const IDLE_IN_TRANSACTION_SESSION_TIMEOUT: Self = Self(*b"25P03");
    pub const INVALID_SQL_STATEMENT_NAME: Self = Self(*b"26000");
    pub const INVALID_AUTHORIZATION_SPECIFICATION: Self = Self(*b"28000");
    pub const INVALID_PASSWORD: Self = Self(*b"28P01");
    pub const DEPENDENT_OBJECTS_STILL_EXIST: Self = Self(*b"2BP01");
    pub const INVALID_CURSOR_NAME: Self = Self(*b"34000");
    pub const INVALID_CATALOG_NAME: Self = Self(*b"3D000");
    pub const INVALID_SCHEMA_NAME: Self = Self(*b"3F000");
    pub const INVALID_SAVEPOINT_SPECIFICATION: Self = Self(*b"3B001");
    pub const SERIALIZATION_FAILURE: Self = Self(*b"40001");
    pub const STATEMENT_COMPLETION_UNKNOWN: Self = Self(*b"40003");
    pub const DEADLOCK_DETECTED: Self = Self(*b"40P01");
    pub const INSUFFICIENT_PRIVILEGE: Self = Self(*b"42501");
    pub const SYNTAX_ERROR: Self = Self(*b"42601");
    pub const INVALID_NAME: Self = Self(*b"42602");
    pub const DUPLICATE_COLUMN: Self = Self(*b"42701");
    pub const AMBIGUOUS_COLUMN: Self = Self(*b"42702");
    pub const UNDEFINED_COLUMN: Self = Self(*b"42703");
    pub const UNDEFINED_OBJECT: Self = Self(*b"42704");
    pub const DUPLICATE_OBJECT: Self = Self(*b"42710");
    pub const DUPLICATE_ALIAS: Self = Self(*b"42712");
    pub const AMBIGUOUS_FUNCTION: Self = Self(*b"42725");
    pub const GROUPING_ERROR: Self = Self(*b"42803");
    pub const DATATYPE_MISMATCH: Self = Self(*b"42804");
    pub const WRONG_OBJECT_TYPE: Self = Self(*b"42809");
    pub const INVALID_FOREIGN_KEY: Self = Self(*b"42830");
    pub const CANNOT_COERCE: Self = Self(*b"42846");
    pub const UNDEFINED_FUNCTION: Self = Self(*b"42883");
    pub const GENERATED_ALWAYS: Self = Self(*b"428C9");
    pub const RESERVED_NAME: Self = Self(*b"42939");
    pub const UNDEFINED_TABLE: Self = Self(*b"42P01");
    pub const UNDEFINED_PARAMETER: Self = Self(*b"42P02");
    pub const DUPLICATE_CURSOR: Self = Self(*b"42P03");
    pub const DUPLICATE_DATABASE: Self = Self(*b"42P04");
    pub const DUPLICATE_PREPARED_STATEMENT: Self = Self(*b"42P05");
    pub const DUPLICATE_SCHEMA: Self = Self(*b"42P06");
    pub const DUPLICATE_TABLE: Self = Self(*b"42P07");
    pub const AMBIGUOUS_PARAMETER: Self = Self(*b"42P08");
    pub const AMBIGUOUS_ALIAS: Self = Self(*b"42P09");
    pub const INVALID_COLUMN_REFERENCE: Self = Self(*b"42P10");
    pub const INVALID_COLUMN_DEFINITION: Self = Self(*b"42611");
    pub const INVALID_TABLE_DEFINITION: Self = Self(*b"42P16");
    pub const INVALID_OBJECT_DEFINITION: Self = Self(*b"42P17");
    pub const INDETERMINATE_DATATYPE: Self = Self(*b"42P18");
    pub const INVALID_RECURSION: Self = Self(*b"42P19");
    pub const STRING_DATA_LENGTH_MISMATCH: Self = Self(*b"22026");
    pub const EXTERNAL_ROUTINE_INVOCATION_EXCEPTION: Self = Self(*b"39000");
    pub const WINDOWING_ERROR: Self = Self(*b"42P20");
    pub const COLLATION_MISMATCH: Self = Self(*b"42P21");
    pub const INDETERMINATE_COLLATION: Self = Self(*b"42P22");
    pub const INSUFFICIENT_RESOURCES: Self = Self(*b"53000");
    pub const CONFIGURATION_LIMIT_EXCEEDED: Self = Self(*b"53400");
    pub const IO_ERROR: Self = Self(*b"58030");
    pub const DISK_FULL: Self = Self(*b"53100");
    pub const OUT_OF_MEMORY: Self = Self(*b"53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self(*b"53300");
    pub const PROGRAM_LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const STATEMENT_TOO_COMPLEX: Self = Self(*b"54001");
    pub const TOO_MANY_COLUMNS: Self = Self(*b"54011");
    pub const TOO_MANY_ARGUMENTS: Self = Self(*b"54023");
    pub const OBJECT_NOT_IN_PREREQUISITE_STATE: Self = Self(*b"55000");
    pub const OBJECT_IN_USE: Self = Self(*b"55006");
    pub const CANT_CHANGE_RUNTIME_PARAM: Self = Self(*b"55P02");
    pub const LOCK_NOT_AVAILABLE: Self = Self(*b"55P03");
    pub const QUERY_CANCELED: Self = Self(*b"57014");
    pub const ADMIN_SHUTDOWN: Self = Self(*b"57P01");
    pub const CANNOT_CONNECT_NOW: Self = Self(*b"57P03");
    pub const IDLE_SESSION_TIMEOUT: Self = Self(*b"57P05");
    pub const SNAPSHOT_TOO_OLD: Self = Self(*b"72000");
    pub const NO_ACTIVE_HANDLER: Self = Self(*b"0Z002");
    pub const ERROR_IN_ASSIGNMENT: Self = Self(*b"22005");
    pub const CASE_NOT_FOUND: Self = Self(*b"20000");
    pub const TRIGGERED_DATA_CHANGE_VIOLATION: Self = Self(*b"27000");
    pub const INVALID_TRANSACTION_TERMINATION: Self = Self(*b"2D000");
    pub const FUNCTION_EXECUTED_NO_RETURN_STATEMENT: Self = Self(*b"2F005");
    pub const DUPLICATE_FUNCTION: Self = Self(*b"42723");
    pub const INVALID_CURSOR_DEFINITION: Self = Self(*b"42P11");
    pub const INVALID_FUNCTION_DEFINITION: Self = Self(*b"42P13");
    pub const RAISE_EXCEPTION: Self = Self(*b"P0001");
    pub const NO_DATA_FOUND: Self = Self(*b"P0002");
    pub const TOO_MANY_ROWS: Self = Self(*b"P0003");
    pub const EVENT_TRIGGER_PROTOCOL_VIOLATED: Self = Self(*b"39P03");
    pub const ASSERT_FAILURE: Self = Self(*b"P0004");
    pub const INTERNAL_ERROR: Self = Self(*b"XX000");
    pub const DATA_CORRUPTED: Self = Self(*b"XX001");
    pub const INDEX_CORRUPTED: Self = Self(*b"XX002");

    /// The state with this code: any five digits or capital letters.
    pub fn from_code(code: &str) -> Option<Self> {
        let code: [u8; 5] = code.as_bytes().try_into().ok()?;
        let is_valid = |it: &u8| it.is_ascii_digit() || it.is_ascii_uppercase();
        code.iter().all(is_valid).then_some(Self(code))
    }

    /// Those that PL/pgSQL knows by this name, such as `unique_violation`. A few names have two.
    pub fn named(name: &str) -> impl Iterator<Item = Self> {
        let all = include_str!("conditions.txt")
            .lines()
            .filter_map(|it| it.split_once(' '));
        all.filter(move |it| it.1 == name)
            .filter_map(|it| Self::from_code(it.0))
    }

    /// Whether it is `other`, or stands for the whole class that `other` is in.
    pub fn covers(self, other: Self) -> bool {
        self == other || self.0.ends_with(b"000") && self.0[..2] == other.0[..2]
    }

    pub fn code(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.code())
    }
}

/// What a [`SqlError`] says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    /// Where the values in `detail` are from, if it shows any of a table's.
    pub provenance: Option<Provenance>,
    pub hint: Option<String>,
    /// Where in the statement, in characters counted from 1.
    pub position: Option<u32>,
    /// What was being done, such as a line of `COPY`.
    pub context: Option<String>,
    /// From this `schema` is found, once the error is about to be shown. No shard knows it.
    #[serde(skip)]
    pub schema_oid: Option<u32>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    pub data_type: Option<String>,
    pub schema: Option<String>,
}

const RESULT_TYPE_CHANGED: &str = "cached plan must not change result type";

impl Report {
    /// The function of PostgreSQL's that gives this error, if drivers know the error by that.
    pub fn routine(&self) -> Option<&'static str> {
        (self.state == SqlState::FEATURE_NOT_SUPPORTED && self.message == RESULT_TYPE_CHANGED)
            .then_some("RevalidateCachedQuery")
    }
}

/// The columns of a table whose values an error shows. Only a role that may read them is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    pub table_oid: u32,
    /// Positions in the stored row, or `None` for all of them.
    pub columns: Option<Vec<usize>>,
}

/// A boxed [`Report`], so that a `Result` stays small on the path where nothing fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlError(Box<Report>);

impl SqlError {
    /// Tells a driver to prepare its statement again.
    pub fn result_type_changed() -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED)
    }

    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(Report {
            state,
            message: abridged(message.into()),
            detail: None,
            provenance: None,
            hint: None,
            position: None,
            context: None,
            schema_oid: None,
            table: None,
            column: None,
            constraint: None,
            data_type: None,
            schema: None,
        }))
    }

    /// "`feature` is not supported". A caller that knows a way round it gives a better hint.
    pub fn unsupported(feature: impl fmt::Display) -> Self {
        let message = format!("{feature} is not supported");
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Ledgerline's docs/reference/sql.md lists what works and what is missing.")
    }

    /// Refuses `feature` while a node of the release before `needed` could still come back.
    pub fn unless_upgraded(
        in_force: base::ClusterVersion,
        needed: base::ClusterVersion,
        feature: impl fmt::Display,
    ) -> Result<(), Self> {
        if in_force >= needed {
            return Ok(());
        }
        let message = format!("{feature} cannot be used until the cluster's upgrade is finalized");
        Err(Self::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Upgrade every node, and run `ledgerline upgrade finalize`."))
    }

    /// Something that only a bug or damaged bytes can cause.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, message)
    }

    pub(crate) fn ill_typed() -> Self {
        Self::internal("an expression was given operands of the wrong type or number")
    }

    pub fn invalid_parameter(message: impl Into<String>) -> Self {
        Self::new(SqlState::INVALID_PARAMETER_VALUE, message)
    }

    pub(crate) fn division_by_zero() -> Self {
        Self::new(SqlState::DIVISION_BY_ZERO, "division by zero")
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.detail = Some(abridged(detail.into()));
        self
    }

    /// Adds a detail that shows values from a table. See [`Provenance`].
    pub fn with_detail_from(
        mut self,
        detail: String,
        table_oid: u32,
        columns: Option<Vec<usize>>,
    ) -> Self {
        self.provenance = Some(Provenance { table_oid, columns });
        self.with_detail(detail)
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(abridged(hint.into()));
        self
    }

    pub fn with_position(mut self, position: u32) -> Self {
        self.position = Some(position);
        self
    }

    pub fn with_context(mut self, context: impl Into<String>) -> Self {
        self.context = Some(abridged(context.into()));
        self
    }

    /// As much of a line or a value of `COPY` as PostgreSQL quotes.
    pub const MAX_QUOTED_BYTES: usize = 100;

    /// Ends its context with the start of the text that was being read.
    pub fn quoting(mut self, text: &[u8]) -> Self {
        let text = String::from_utf8_lossy(&text[..text.len().min(2 * Self::MAX_QUOTED_BYTES)]);
        let (shown, rest) = text.split_at(text.floor_char_boundary(Self::MAX_QUOTED_BYTES));
        let (place, more) = (
            self.context.take().unwrap_or_default(),
            if rest.is_empty() { "" } else { "..." },
        );
        self.with_context(format!("{place}: \"{shown}{more}\""))
    }

    pub fn with_table(mut self, table: impl Into<String>) -> Self {
        self.table = Some(table.into());
        self
    }

    /// An error that [shows its table's values](Self::with_detail_from) has no need of this.
    pub fn in_schema(mut self, oid: u32) -> Self {
        self.schema_oid = Some(oid);
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> Self {
        self.column = Some(column.into());
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> Self {
        self.constraint = Some(constraint.into());
        self
    }
}

/// An error may quote a client's value, and nobody counts the memory of one that is on its way.
fn abridged(text: String) -> String {
    const MAX_TEXT_BYTES: usize = 64 << 10;
    match text.len() > MAX_TEXT_BYTES {
        true => format!("{}...", &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]),
        false => text,
    }
}

impl Deref for SqlError {
    type Target = Report;

    fn deref(&self) -> &Report {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut Report {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.state.code(), self.message)
    }
}

impl std::error::Error for SqlError {}
