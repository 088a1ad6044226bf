//! The SQL types, and how PostgreSQL names them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlState, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Numeric,
    Text,
    Real,
    Double,
    Varchar,
    /// `char(n)`, which is padded with blanks that comparisons ignore.
    Bpchar,
    Name,
    /// `"char"`, the single byte of the system catalogs.
    Char,
    Oid,
    RegClass,
    RegType,
    RegProc,
    RegProcedure,
    RegNamespace,
    RegRole,
    Bytea,
    Uuid,
    Inet,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Json,
    Jsonb,
    Int2Vector,
    OidVector,
    Record,
    Void,
    /// By its OID. That of its array type is the next one.
    Enum(u32),
    Array(Element),
    /// By its OID, likewise: one made by `CREATE TYPE .. AS`, or that of a table's or a view's rows.
    Composite(u32),
    Bit,
    Varbit,
    /// It has a name only where its extension has been created.
    Citext,
    /// A `ctid`, held as its text.
    Tid,
    Lsn,
    /// A transaction's id, held as an integer.
    Xid8,
    /// Held as its canonical text, as are the next two.
    JsonPath,
    TsVector,
    TsQuery,
    /// A configuration of text search, held as its name.
    RegConfig,
    /// Which transactions had ended, held as its canonical text.
    Snapshot,
    /// The same, under its older name.
    TxidSnapshot,
}

/// What an array holds: any type but another array. See [`Type::array`] and [`Type::element`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Element {
    oid: u32,
}

/// Types among which an unknown or a mixture can be settled, by their letters in `pg_type`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enum = b'E',
    Network = b'I',
    Number = b'N',
    Pseudo = b'P',
    String = b'S',
    Timespan = b'T',
    Other = b'U',
    Bits = b'V',
    Internal = b'Z',
}

/// A row of PostgreSQL's `pg_type`.
struct Entry {
    ty: Type,
    oid: u32,
    array_oid: u32,
    name: &'static str,
    catalog_name: &'static str,
    size_bytes: i16,
    category: Category,
}

macro_rules! entries {
    ($($ty:ident $oid:literal $array_oid:literal $catalog_name:literal $name:literal
        $size_bytes:literal $category:ident;)*) => {
        const ENTRIES: &[Entry] = &[$(Entry {
            ty: Type::$ty,
            oid: $oid,
            array_oid: $array_oid,
            name: $name,
            catalog_name: $catalog_name,
            size_bytes: $size_bytes,
            category: Category::$category,
        }),*];

        impl Type {
            /// Every built-in type but the arrays.
            pub const ALL: [Self; ENTRIES.len()] = [$(Self::$ty),*];
        }
    };
}

entries! {
    Boolean      16   1000 "bool"         "boolean"                     1  Boolean;
    SmallInt     21   1005 "int2"         "smallint"                    2  Number;
    Integer      23   1007 "int4"         "integer"                     4  Number;
    BigInt       20   1016 "int8"         "bigint"                      8  Number;
    Numeric      1700 1231 "numeric"      "numeric"                     -1 Number;
    Text         25   1009 "text"         "text"                        -1 String;
    Real         700  1021 "float4"       "real"                        4  Number;
    Double       701  1022 "float8"       "double precision"            8  Number;
    Varchar      1043 1015 "varchar"      "character varying"           -1 String;
    Bpchar       1042 1014 "bpchar"       "character"                   -1 String;
    Name         19   1003 "name"         "name"                        64 String;
    Char         18   1002 "char"         "\"char\""                    1  Internal;
    Oid          26   1028 "oid"          "oid"                         4  Number;
    RegClass     2205 2210 "regclass"     "regclass"                    4  Number;
    RegType      2206 2211 "regtype"      "regtype"                     4  Number;
    RegProc      24   1008 "regproc"      "regproc"                     4  Number;
    RegProcedure 2202 2207 "regprocedure" "regprocedure"                4  Number;
    RegNamespace 4089 4090 "regnamespace" "regnamespace"                4  Number;
    RegRole      4096 4097 "regrole"      "regrole"                     4  Number;
    Bytea        17   1001 "bytea"        "bytea"                       -1 Other;
    Uuid         2950 2951 "uuid"         "uuid"                        16 Other;
    Inet         869  1041 "inet"         "inet"                        -1 Network;
    Date         1082 1182 "date"         "date"                        4  DateTime;
    Time         1083 1183 "time"         "time without time zone"      8  DateTime;
    Timestamp    1114 1115 "timestamp"    "timestamp without time zone" 8  DateTime;
    TimestampTz  1184 1185 "timestamptz"  "timestamp with time zone"    8  DateTime;
    Interval     1186 1187 "interval"     "interval"                    16 Timespan;
    Json         114  199  "json"         "json"                        -1 Other;
    Jsonb        3802 3807 "jsonb"        "jsonb"                       -1 Other;
    Int2Vector   22   1006 "int2vector"   "int2vector"                  -1 Array;
    OidVector    30   1013 "oidvector"    "oidvector"                   -1 Array;
    Record       2249 2287 "record"       "record"                      -1 Pseudo;
    Void         2278 0    "void"         "void"                        4  Pseudo;
    Bit          1560 1561 "bit"          "bit"                         -1 Bits;
    Varbit       1562 1563 "varbit"       "bit varying"                 -1 Bits;
    Citext       13900 13901 "citext"     "citext"                      -1 String;
    Tid          27   1010 "tid"          "tid"                         6  Other;
    Lsn          3220 3221 "pg_lsn"       "pg_lsn"                      8  Other;
    Xid8         5069 271  "xid8"         "xid8"                        8  Other;
    JsonPath     4072 4073 "jsonpath"     "jsonpath"                    -1 Other;
    TsVector     3614 3643 "tsvector"     "tsvector"                    -1 Other;
    TsQuery      3615 3645 "tsquery"      "tsquery"                     -1 Other;
    RegConfig    3734 3735 "regconfig"    "regconfig"                   4  Other;
    Snapshot     5038 5039 "pg_snapshot"  "pg_snapshot"                 -1 Other;
    TxidSnapshot 2970 2949 "txid_snapshot" "txid_snapshot"              -1 Other;
}

impl Type {
    /// The OIDs below this are PostgreSQL's, for what is built in.
    pub const FIRST_FREE_OID: u32 = 16384;
    /// Each object has this many in a row: its own, its arrays', its rows' and their arrays'.
    pub const OIDS_OF_AN_OBJECT: u32 = 4;

    /// The type that would have this OID, if a user had made it.
    pub fn made(oid: u32) -> Self {
        match oid % Self::OIDS_OF_AN_OBJECT {
            0 => Self::Enum(oid),
            2 => Self::Composite(oid),
            _ => Self::Array(Element { oid: oid - 1 }),
        }
    }

    fn entry(self) -> Option<&'static Entry> {
        ENTRIES.iter().find(|entry| entry.ty == self)
    }

    pub fn oid(self) -> u32 {
        match (self, self.entry()) {
            (_, Some(entry)) => entry.oid,
            (Self::Enum(oid) | Self::Composite(oid), _) => oid,
            _ => {
                let element = self.element().unwrap_or(Self::Void);
                let own = |entry: &Entry| entry.array_oid;
                element.entry().map_or(element.oid().wrapping_add(1), own)
            }
        }
    }

    /// A built-in type, or an array of one.
    pub fn from_oid(oid: u32) -> Option<Self> {
        ENTRIES.iter().find_map(|entry| match oid {
            _ if oid == entry.oid => Some(entry.ty),
            _ if oid == entry.array_oid => entry.ty.array(),
            _ => None,
        })
    }

    /// The name that the parser gives the type, such as `int8`, or its elements. Messages use
    /// `Display`. Only the catalog knows an enum's.
    pub fn catalog_name(self) -> &'static str {
        let entry = self.scalar().entry();
        entry.map_or("anyenum", |entry| entry.catalog_name)
    }

    /// Understands the names of array types too, such as `_int8`.
    pub fn from_catalog_name(name: &str) -> Option<Self> {
        let named = |name| ENTRIES.iter().find(|entry| entry.catalog_name == name);
        match name.strip_prefix('_') {
            Some(element) => named(element)?.ty.array(),
            None => Some(named(name)?.ty),
        }
    }

    /// Likewise, among those of the schema `pg_catalog`.
    pub fn built_in(name: &str) -> Option<Self> {
        Self::from_catalog_name(name).filter(|it| it.scalar() != Self::Citext)
    }

    /// The cluster version that it needs, unless every node has it.
    pub fn since(self) -> Option<base::ClusterVersion> {
        use Type::{JsonPath, RegConfig, Snapshot, TsQuery, TsVector, TxidSnapshot};
        matches!(
            self.scalar(),
            JsonPath | TsVector | TsQuery | RegConfig | Snapshot | TxidSnapshot
        )
        .then_some(base::ClusterVersion::V8)
    }

    /// The size in a row description: -1 if it varies.
    pub fn size_bytes(self) -> i16 {
        match self {
            Self::Enum(_) => 4,
            _ => self.entry().map_or(-1, |entry| entry.size_bytes),
        }
    }

    pub fn category(self) -> Category {
        match self {
            Self::Enum(_) => Category::Enum,
            Self::Composite(_) => Category::Composite,
            _ => self.entry().map_or(Category::Array, |entry| entry.category),
        }
    }

    /// Whether it is the type that others of its category are converted to when in doubt.
    pub fn is_preferred(self) -> bool {
        use Type::{Boolean, Double, Inet, Interval, Oid, Text, TimestampTz, Varbit};
        matches!(
            self,
            Boolean | Double | Inet | Oid | Text | TimestampTz | Interval | Varbit
        )
    }

    /// The type of an array of these. An array of arrays is just one with more dimensions.
    pub fn array(self) -> Option<Self> {
        match self {
            Self::Void => None,
            Self::Array(_) => Some(self),
            _ => Some(Self::Array(Element { oid: self.oid() })),
        }
    }

    /// What this holds, if it is an array or one of the catalog's vectors.
    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(Element { oid }) => {
                let entry = ENTRIES.iter().find(|entry| entry.oid == oid);
                Some(entry.map_or(Self::made(oid), |entry| entry.ty))
            }
            Self::Int2Vector => Some(Self::SmallInt),
            Self::OidVector => Some(Self::Oid),
            _ => None,
        }
    }

    /// The type itself, or an array's elements.
    pub fn scalar(self) -> Self {
        match self {
            Self::Array(_) => self.element().unwrap_or(self),
            _ => self,
        }
    }

    /// Whether its values are [records](crate::Record).
    pub fn is_row(self) -> bool {
        matches!(self, Self::Record | Self::Composite(_))
    }

    /// Whether the text of its values may depend on the session.
    pub fn is_shown_by_session(self) -> bool {
        matches!(self.scalar(), Self::TimestampTz | Self::Interval) || self.scalar().is_row()
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::SmallInt | Self::Integer | Self::BigInt)
    }

    /// Whether it is an OID that is shown as the name of what it identifies.
    pub fn is_reference(self) -> bool {
        use Type::{RegClass, RegNamespace, RegProc, RegProcedure, RegRole, RegType};
        matches!(
            self,
            RegClass | RegType | RegProc | RegProcedure | RegNamespace | RegRole
        )
    }

    /// Whether [`wire`](crate::wire) leaves its input as text, for the catalog to look up.
    pub fn needs_catalog(self) -> bool {
        self.scalar().is_reference() || matches!(self.scalar(), Self::Enum(_))
    }

    /// Whether its values can be compared, and so sorted, grouped and indexed.
    pub fn is_ordered(self) -> bool {
        !matches!(
            self.scalar(),
            Self::Json | Self::JsonPath | Self::Void | Self::Snapshot | Self::TxidSnapshot
        )
    }

    /// Whether `COLLATE` applies to it.
    pub fn is_collatable(self) -> bool {
        self.scalar().category() == Category::String
    }

    /// `integer` as a value of this integer type, if it is in range.
    pub(crate) fn narrow(self, integer: i128) -> Result<Value, SqlError> {
        let narrowed = match self {
            Self::SmallInt => i16::try_from(integer).map(i64::from),
            Self::Integer => i32::try_from(integer).map(i64::from),
            Self::BigInt => i64::try_from(integer),
            _ => return Err(SqlError::ill_typed()),
        };
        narrowed
            .map(Value::Integer)
            .map_err(|_| self.out_of_range())
    }

    pub(crate) fn out_of_range(self) -> SqlError {
        let message = format!("{self} out of range");
        SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
    }

    pub(crate) fn invalid_syntax(self, text: &str) -> SqlError {
        let message = format!("invalid input syntax for type {self}: \"{text}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    }
}

/// An enum or a composite type is shown by its OID, for whoever has the catalog to replace with its name.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, self.entry()) {
            (_, Some(entry)) => f.write_str(entry.name),
            (Self::Enum(oid), _) => write!(f, "enum({oid})"),
            (Self::Composite(oid), _) => write!(f, "composite({oid})"),
            _ => write!(f, "{}[]", self.scalar()),
        }
    }
}
