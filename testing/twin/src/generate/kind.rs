//! The types of values, their literals, and the ways to compute one from others.
//!
//! Values are few, so that joins match and groups form, and small, so that nothing overflows.

use super::Generator;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Integer,
    SmallInt,
    BigInt,
    Numeric,
    Double,
    Text,
    Varchar,
    Char,
    Boolean,
    Date,
    Timestamp,
    Instant,
    Interval,
    Real,
    Uuid,
    Bytes,
    Array,
    Json,
}

use Kind::*;

struct Facts {
    kind: Kind,
    /// Begins the name of each column of this kind, and stands for any value of it in `forms`.
    letter: char,
    name: &'static str,
    /// With `|` between them.
    values: &'static str,
    /// With `;` between them.
    forms: &'static str,
}

const fn facts(
    kind: Kind,
    letter: char,
    name: &'static str,
    values: &'static str,
    forms: &'static str,
) -> Facts {
    Facts {
        kind,
        letter,
        name,
        values,
        forms,
    }
}

const FACTS: [Facts; 18] = [
    facts(
        Integer,
        'i',
        "int",
        "0|1|1|2|2|3|3|4|5|6|7|9|12|-1|-4",
        "(#i + #i);(#i - #s);(#i * 2);(#i % 3);(#i / nullif(#i, 0));abs(#i);(- #i);length(#t);\
         (#l % 1000)::int;#b::int;(#d - #d);cardinality(#a);(#a)[1];(#j ->> 'k')::int;\
         strpos(#t, 'b');(#n % 100)::int",
    ),
    facts(
        SmallInt,
        's',
        "smallint",
        "0|1|2|3|5|-1|100",
        "(#i % 100)::smallint;abs(#s)",
    ),
    facts(
        BigInt,
        'l',
        "bigint",
        "0|1|2|3|4|7|-1|5000000000|-5000000000",
        "(#l + #i);(#l - #l);(#l % 5);#i::bigint;(#l / 2)",
    ),
    facts(
        Numeric,
        'n',
        "numeric(8,2)",
        "0|1|1.5|2|2.25|3|-1|-0.5|12.75",
        "(#n + #n);(#n - #i);(#n * 1.5);round(#n / nullif(#n, 0), 3);round(#n);#l::numeric;\
         abs(#n);extract(day FROM #d)",
    ),
    facts(
        Double,
        'f',
        "float8",
        "0|1|1.5|2|2.25|3|-1|-0.5|NaN|Infinity",
        "(#f + #f);(#f - #i);(#f * 2);#i::float8;abs(#f);floor(#f)",
    ),
    facts(
        Text,
        't',
        "text",
        "a|a|b|ab|abc|B|ba|c||a b|é|É|éЖ ß|ǅİ",
        "(#t || #t);upper(#t);lower(#v);lower(#t);initcap(#t);upper(#t::name);substr(#t, 2);left(#t, 1);#i::text;concat(#t, #i);\
         #c::text;(#j ->> 'k');replace(#t, 'a', 'b');#d::text;round(#n, 1)::text",
    ),
    facts(
        Varchar,
        'v',
        "varchar(5)",
        "a|b|ab|abc|B|c||É|ж",
        "#t::varchar(2);#t::varchar",
    ),
    facts(Char, 'c', "char(3)", "a|b|ab|abc|B", "#t::char(3)"),
    facts(
        Boolean,
        'b',
        "boolean",
        "true|false",
        "(#j ? 'k');(#a @> ARRAY[1]);(#t LIKE #t);(#t ILIKE 'b%');(#t ILIKE #t);(#t ~* '\\mé')",
    ),
    facts(
        Date,
        'd',
        "date",
        "2024-01-01|2024-01-02|2024-01-03|2024-02-29|1999-12-31",
        "(#d + #i % 40);#m::date;(#d - 1)",
    ),
    facts(
        Timestamp,
        'm',
        "timestamp",
        "2024-01-01 00:00|2024-01-01 12:30|2024-01-02 00:00|2024-02-29 23:59:59.5",
        "(#m + interval '12 hours');#d::timestamp;date_trunc('month', #m);(#z AT TIME ZONE 'UTC')",
    ),
    facts(
        Instant,
        'z',
        "timestamptz",
        "2024-01-01 00:00Z|2024-01-01 14:30+02|2024-01-03 00:00Z",
        "(#z - interval '1 day');#m::timestamptz",
    ),
    facts(
        Interval,
        'p',
        "interval",
        "0|1 hour|90 minutes|-2 hours|00:00:01.5",
        "(#p + #p);(- #p);(#p * 2)",
    ),
    facts(Real, 'r', "real", "0|1|1.5|2|-0.5", "(#r + #r);#s::real"),
    facts(
        Uuid,
        'u',
        "uuid",
        "00000000-0000-0000-0000-000000000001|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|\
         ffffffff-0000-4000-8000-00000000000f",
        "#u::text::uuid",
    ),
    facts(
        Bytes,
        'y',
        "bytea",
        "\\x|\\x00|\\x0001|\\x61|\\xff",
        "(#y || #y)",
    ),
    facts(
        Array,
        'a',
        "int[]",
        "{}|{1}|{1,2}|{2,1}|{1,2,3}|{3,NULL}",
        "ARRAY[#i, #i];array_append(#a, #i);(#a)[1:2]",
    ),
    facts(
        Json,
        'j',
        "jsonb",
        r#"{}|{"k": 1}|{"k": 2, "m": [1]}|[1, 2]|"a"|null"#,
        "jsonb_build_object('k', #i);to_jsonb(#t);(#j -> 'm')",
    ),
];

/// The usual ones come up most.
const COMMON: [Kind; 10] = [
    Integer, Integer, Integer, Integer, Text, Text, BigInt, Numeric, Boolean, Date,
];

impl Kind {
    fn facts(self) -> &'static Facts {
        FACTS
            .iter()
            .find(|it| it.kind == self)
            .expect("it is listed")
    }

    pub fn lettered(letter: char) -> Self {
        let found = FACTS.iter().find(|it| it.letter == letter);
        found.expect("a form names only kinds").kind
    }

    pub fn name(self) -> &'static str {
        self.facts().name
    }

    /// The name of the column at `position`. One name has one kind everywhere.
    pub fn column(self, position: usize) -> String {
        format!("{}{position}", self.facts().letter)
    }

    pub fn forms(self) -> Vec<&'static str> {
        self.facts().forms.split(';').collect()
    }

    /// The kinds that it can be compared with.
    pub fn kin(self) -> &'static [Self] {
        let families: [&[Self]; 3] = [
            &[Integer, SmallInt, BigInt, Numeric, Double, Real],
            &[Text, Varchar, Char],
            &[Date, Timestamp, Instant],
        ];
        let family = families.into_iter().find(|family| family.contains(&self));
        family.unwrap_or(std::slice::from_ref(&self.facts().kind))
    }

    /// The kinds that become this one where both are in one column.
    pub fn narrower(self) -> &'static [Self] {
        match self {
            Integer => &[SmallInt],
            BigInt => &[SmallInt, Integer],
            Numeric => &[Integer, BigInt],
            Double => &[Integer, Real],
            Timestamp => &[Date],
            Instant => &[Date, Timestamp],
            _ => &[],
        }
    }

    pub fn has_extremes(self) -> bool {
        !matches!(self, Boolean | Uuid | Bytes | Json | Varchar)
    }
}

impl Generator {
    pub(super) fn kind(&mut self) -> Kind {
        match self.chance(60) {
            true => self.pick(&COMMON),
            false => FACTS[self.rng.usize(..FACTS.len())].kind,
        }
    }

    /// A literal that takes its type from its place.
    pub(super) fn bare(&mut self, kind: Kind) -> String {
        let value = self.pick(&kind.facts().values.split('|').collect::<Vec<_>>());
        match kind {
            Integer | SmallInt | BigInt | Numeric | Boolean => value.to_owned(),
            // A slip must not make a numeric of these, which Ledgerline is known to lack.
            Double if value.starts_with(['N', 'I']) => format!("'{value}'::float8"),
            _ => format!("'{value}'"),
        }
    }

    /// One that is of this kind wherever it stands.
    pub(super) fn literal(&mut self, kind: Kind) -> String {
        match (self.bare(kind), kind) {
            _ if self.chance(6) => format!("NULL::{}", kind.name()),
            (value, Integer | Boolean) => format!("({value})"),
            (value, _) => format!("({value})::{}", kind.name()),
        }
    }
}
