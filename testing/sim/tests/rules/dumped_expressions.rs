//! A stored expression is printed so that it means what its source meant.
//!
//! The expressions come from the library's own tables of functions, operators, types and casts, so a new
//! entry is covered as soon as it is declared. Each is put into a table as a default and as a check.
//! Those are printed as `pg_dump` asks for them, and a second table is made from the printed text.
//! A row that is inserted there must get the type and the value that a query gives for the expression.

use sim::{Client, Cluster, Failure, Layout};
use simhost::Sim;
use types::signature::{Coercion, Pattern, coercion};
use types::{Function, Type};

const SCHEMA: &str = "
    CREATE EXTENSION citext; CREATE EXTENSION pgcrypto; CREATE EXTENSION pg_trgm; CREATE EXTENSION \"uuid-ossp\";
    CREATE TYPE mood AS ENUM ('low', 'high'); CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
    CREATE TYPE cash AS (amount numeric, rate int); CREATE TYPE bill AS (price cash);
    CREATE TABLE things (id int); CREATE SEQUENCE counter";
const SETTINGS: &str = "SET search_path = public; SET timezone = 'Asia/Kolkata'";
const LOADERS_SETTINGS: &str = "SET search_path = ''; SET timezone = 'America/Lima'";

/// Each with a literal. The composite ones have null fields, for which the tests of nulls differ.
const USER_TYPES: [(&str, &str); 4] = [
    ("public.mood", "high"),
    ("public.cents", "7"),
    ("public.cash", "(5,)"),
    ("public.bill", "(\"(,)\")"),
];

/// Types with modifiers, to cast to.
const SIZED_TYPES: &str = "varchar(1) char(4) numeric(6,1) bit(4) varbit(2) timestamp(0) timestamptz(0) time(0) interval(0)";

/// The forms that are syntax, and so are not in the library. `$1` and `$2` stand for operands.
const FORMS_OF_ONE: [&str; 14] = [
    "$1",
    "$1 IS NULL",
    "$1 IS NOT NULL",
    "$1 IS DISTINCT FROM NULL",
    "$1 IS NOT DISTINCT FROM NULL",
    "ROW($1, 1)",
    "ROW($1) IS NULL",
    "ROW($1) IS NOT NULL",
    "ARRAY[$1]",
    "(ARRAY[$1])[1]",
    "($1)[1:1]",
    "$1 + $1",
    "$1 COLLATE \"C\"",
    "CASE WHEN true THEN $1 END",
];
const FORMS_OF_TWO: [&str; 9] = [
    "COALESCE($1, $2)",
    "NULLIF($1, $2)",
    "GREATEST($1, $2)",
    "CASE $1 WHEN $2 THEN $2 ELSE $1 END",
    "ARRAY[$1, $2]",
    "$1 IS DISTINCT FROM $2",
    "$1 IN ($2, $2)",
    "$1 <= ALL (ARRAY[$2])",
    "$1 BETWEEN $2 AND $2",
];

/// How many combinations of literals are tried, to find one that a function accepts.
const MAX_TRIES: usize = 60;
/// How many expressions share a table.
const BATCH: usize = 16;

/// The literals of a type, the most usual first. Numbers are small, so that they do not show their type.
fn literals(ty: Type) -> Vec<String> {
    use Type::*;
    let all: &[&str] = match ty {
        Array(_) => {
            let of_element = literals(ty.scalar()).into_iter();
            return of_element.map(|it| format!("{{{it:?},{it:?}}}")).collect();
        }
        Boolean => &["t"],
        SmallInt | Integer | BigInt | Oid | Xid8 => &["7", "1"],
        Numeric | Real | Double => &["7", "0.5"],
        Text | Varchar | Bpchar | Name | Citext => &[
            "7",
            "day",
            "UTC",
            "hex",
            "public.things",
            "SELECT",
            "UTF8",
            "md5",
            "2031-05-06",
        ],
        Char => &["7", "r"],
        RegClass => &["public.counter"],
        RegType => &["int8"],
        RegProc => &["now"],
        RegProcedure => &["now()"],
        RegNamespace => &["public"],
        RegRole => &["pg_monitor"],
        Bytea => &["7"],
        Uuid => &["00000000-0000-4000-8000-000000000007"],
        Inet => &["10.0.0.7/8"],
        Date => &["2031-05-06"],
        Time => &["07:08:09.5"],
        Timestamp | TimestampTz => &["2031-05-06 07:08:09.5"],
        Interval => &["1 day 02:00:00.5"],
        Json | Jsonb => &["{\"b\":  7, \"a\": 1}", "[7]", "7"],
        JsonPath => &["$.b == 7"],
        TsVector => &["paid:2A 7:1"],
        TsQuery => &["7 <-> paid:*"],
        Snapshot | TxidSnapshot => &["7:9:8"],
        RegConfig => &["simple"],
        Int2Vector | OidVector => &["7 1"],
        Bit | Varbit => &["101"],
        Tid => &["(7,1)"],
        Lsn => &["0/7"],
        Record | Void | Enum(_) | Composite(_) => &[],
    };
    all.iter().map(|it| (*it).to_owned()).collect()
}

/// A type, with the values that an operand of it may be given.
#[derive(Clone)]
struct Operand {
    ty: String,
    literals: Vec<String>,
}

impl Operand {
    fn of(ty: Type) -> Self {
        let name = match ty.scalar() {
            Type::Citext => "public.citext".to_owned(),
            scalar => format!("\"{}\"", scalar.catalog_name()),
        };
        let brackets = if ty == ty.scalar() { "" } else { "[]" };
        Self {
            ty: name + brackets,
            literals: literals(ty),
        }
    }

    fn named((ty, literal): (&str, &str)) -> Self {
        Self {
            ty: ty.to_owned(),
            literals: vec![literal.to_owned()],
        }
    }
}

/// Every built-in type that has literals, and the arrays of those.
fn built_in_types() -> Vec<Type> {
    let arrays = Type::ALL.into_iter().filter_map(Type::array);
    let all = Type::ALL.into_iter().chain(arrays);
    all.filter(|it| !literals(*it).is_empty()).collect()
}

fn every_operand() -> Vec<Operand> {
    let built_in = built_in_types().into_iter().map(Operand::of);
    (built_in.chain(USER_TYPES.map(Operand::named))).collect()
}

/// The other scalar types that are converted to `ty` without being asked.
fn narrower_than(ty: Type) -> Vec<Type> {
    let is_narrower = |it: &Type| *it != ty && coercion(*it, ty) == Some(Coercion::Implicit);
    let all = Type::ALL.into_iter().filter(is_narrower);
    all.filter(|it| !literals(*it).is_empty()).collect()
}

/// An expression whose operands are `$1`, `$2` and so on.
struct Form {
    text: String,
    operands: Vec<Operand>,
}

impl Form {
    fn new(text: impl Into<String>, operands: impl Into<Vec<Operand>>) -> Self {
        Self {
            text: text.into(),
            operands: operands.into(),
        }
    }

    fn fill(&self, values: &[String]) -> String {
        let places = values.iter().enumerate().rev();
        let filled = places.fold(self.text.clone(), |text, (place, value)| {
            text.replace(&format!("${}", place + 1), value)
        });
        format!("({filled})")
    }

    /// The operands' values in the combination that has this number, if there are that many.
    fn values(&self, mut number: usize) -> Option<Vec<String>> {
        let mut values = Vec::new();
        for Operand { ty, literals } in &self.operands {
            values.push(format!("('{}'::{ty})", literals[number % literals.len()]));
            number /= literals.len();
        }
        (number == 0).then_some(values)
    }
}

/// Calls of an overload: with its own types, and with each narrower type in their place.
fn calls_of(function: Function) -> Vec<Form> {
    let parameters = &function.declaration().parameters;
    let places = Vec::from_iter((1..=parameters.len()).map(|it| format!("${it}")));
    // The library puts an extension's name before those of its functions.
    let name = function.name().rsplit('.').next().unwrap();
    let text = match &places[..] {
        [only] if function.is_operator() => format!("{name} {only}"),
        [left, right] if function.is_operator() => format!("{left} {name} {right}"),
        _ => format!("\"{name}\"({})", places.join(", ")),
    };
    let is_polymorphic = (parameters.iter()).any(|it| !matches!(it.pattern, Pattern::Exactly(_)));
    let elements = [
        Type::SmallInt,
        Type::BigInt,
        Type::Varchar,
        Type::Json,
        Type::Xid8,
    ];
    let elements = (elements.map(Operand::of).into_iter()).chain(USER_TYPES.map(Operand::named));
    let mut forms = Vec::new();
    for element in elements.take(if is_polymorphic { usize::MAX } else { 1 }) {
        let operand = |pattern| match pattern {
            Pattern::Exactly(Type::Record) => Operand::named(USER_TYPES[2]),
            Pattern::Exactly(ty) => Operand::of(ty),
            Pattern::AnyArray | Pattern::AnyCompatibleArray => Operand {
                ty: format!("{}[]", element.ty),
                literals: vec![format!("{{{:?}}}", element.literals[0])],
            },
            _ => element.clone(),
        };
        let operands = Vec::from_iter(parameters.iter().map(|it| operand(it.pattern)));
        forms.push(Form::new(&text, operands));
    }
    for (place, parameter) in parameters.iter().enumerate() {
        if let Pattern::Exactly(ty) = parameter.pattern {
            // The first stands for the rest, and is the one that takes no operation if any does.
            for narrower in narrower_than(ty).into_iter().take(1) {
                let mut operands = forms[0].operands.clone();
                operands[place] = Operand::of(narrower);
                forms.push(Form::new(&text, operands));
            }
        }
    }
    forms
}

/// The parts of a table that hold one expression, and what a row must get from them.
#[derive(Clone, Default)]
struct Trial {
    source: String,
    /// Each as its name, its type and its default.
    columns: Vec<[String; 3]>,
    checks: Vec<String>,
    /// The columns whose default is the expression itself, each with the value that a query gives for it.
    expected: Vec<(String, Option<String>)>,
}

struct Tester {
    db: Client,
    trials: Vec<Trial>,
    /// How many expressions have been printed and loaded.
    loaded: usize,
    mistakes: Vec<String>,
}

fn literal(value: &Option<String>) -> String {
    (value.as_ref()).map_or("NULL".to_owned(), |it| {
        format!("'{}'", it.replace('\'', "''"))
    })
}

impl Tester {
    async fn row(&mut self, sql: &str) -> Result<Vec<Option<String>>, Failure> {
        Ok(self.db.execute(sql).await?.rows.swap_remove(0))
    }

    /// Adds trials of a form over literals, over columns and over nulls, as far as a query accepts those.
    async fn add(&mut self, form: &Form) {
        let nulls = Vec::from_iter(form.operands.iter().map(|it| format!("(NULL::{})", it.ty)));
        for values in (0..MAX_TRIES).map_while(|it| form.values(it)) {
            match self.add_over(form, &values, true).await {
                Ok(()) => break,
                // No other value would find it a function, an operator or a cast.
                Err(error)
                    if ["42883", "42725", "42846", "42804"].contains(&error.state().unwrap()) =>
                {
                    return;
                }
                Err(_) => {}
            }
        }
        if !nulls.is_empty() {
            let _refused = self.add_over(form, &nulls, false).await;
        }
    }

    async fn add_over(
        &mut self,
        form: &Form,
        values: &[String],
        with_columns: bool,
    ) -> Result<(), Failure> {
        let (source, id) = (form.fill(values), self.trials.len());
        let query = format!("SELECT pg_typeof({source})::text, {source}::text");
        let answer = self.row(&query).await?;
        let is_steady = self.row(&query).await? == answer;
        let (ty, value) = (answer[0].clone().unwrap(), &answer[1]);
        let equality = format!("{source} = {}", literal(value));
        let is_equal =
            self.row(&format!("SELECT {equality}")).await == Ok(vec![Some("t".to_owned())]);
        let mut trial = Trial::default();
        let mut spellings = vec![source.clone()];
        if with_columns && !values.is_empty() {
            let names = Vec::from_iter((0..values.len()).map(|it| format!("operand_{id}_{it}")));
            for ((name, operand), value) in names.iter().zip(&form.operands).zip(values) {
                trial
                    .columns
                    .push([name, &operand.ty, value].map(String::clone));
            }
            spellings.push(form.fill(&names));
        }
        for it in spellings {
            if !ty.ends_with("cents") {
                trial
                    .checks
                    .push(format!("pg_typeof({it})::text = {}", literal(&answer[0])));
            }
            if is_steady {
                trial.checks.push(format!(
                    "{it}::text IS NOT DISTINCT FROM {}",
                    literal(value)
                ));
            }
            if is_steady && is_equal {
                trial
                    .checks
                    .push(format!("({it} = {}) IS TRUE", literal(value)));
            }
        }
        let is_storable = !["record", "record[]", "void"].contains(&&*ty);
        if is_storable {
            // Without a length, these two would hold one character.
            let ty = match ty.strip_suffix("[]").unwrap_or(&ty) {
                "character" => ty.replace("character", "bpchar"),
                "bit" => ty.replace("bit", "\"bit\""),
                _ => ty,
            };
            trial
                .columns
                .push([format!("result_{id}"), ty, source.clone()]);
            trial
                .expected
                .extend(is_steady.then(|| (format!("result_{id}"), value.clone())));
        }
        self.trials.push(Trial { source, ..trial });
        Ok(())
    }

    /// Makes the table under `settings`, and inserts its row under the usual ones. Gives the printed defaults and checks.
    async fn run(&mut self, trial: &Trial, settings: &str) -> Result<Trial, String> {
        let columns =
            (trial.columns.iter()).map(|[name, ty, it]| format!("{name} {ty} DEFAULT {it}"));
        let checks = trial.checks.iter().map(|it| format!("CHECK ({it})"));
        let parts = Vec::from_iter(columns.chain(checks)).join(", ");
        let results =
            String::from_iter(trial.expected.iter().map(|it| format!(", {}::text", it.0)));
        let script = format!(
            "BEGIN; {settings}; CREATE TABLE public.t ({parts}); {SETTINGS};
             INSERT INTO t DEFAULT VALUES RETURNING 1{results}"
        );
        let outcome = match self.row(&script).await {
            Ok(row) if row[1..].iter().eq(trial.expected.iter().map(|it| &it.1)) => {
                Ok(self.printed(trial).await)
            }
            Ok(row) => Err(format!(
                "it gave {:?}, and not {:?}",
                &row[1..],
                trial.expected
            )),
            Err(error) => Err(error.to_string()),
        };
        self.db.execute("ROLLBACK").await.unwrap();
        outcome.map_err(|error| format!("{error}, in ({parts})"))
    }

    async fn printed(&mut self, trial: &Trial) -> Trial {
        let columns = "SET LOCAL search_path = '';
            SELECT attname, format_type(atttypid, atttypmod), coalesce(pg_get_expr(adbin, adrelid), 'NULL')
            FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = 'public.t'::regclass AND adnum = attnum
            WHERE attrelid = 'public.t'::regclass AND attnum > 0 ORDER BY attnum";
        let checks = "SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = 'public.t'::regclass";
        let columns = self.db.execute(columns).await.unwrap().rows.into_iter();
        let checks = self.db.execute(checks).await.unwrap().rows.into_iter();
        let printed = Trial {
            columns: columns
                .map(|row| [0, 1, 2].map(|it| row[it].clone().unwrap()))
                .collect(),
            checks: checks.flatten().flatten().collect(),
            ..trial.clone()
        };
        assert_eq!(printed.checks.len(), trial.checks.len());
        printed
    }

    /// Tries them together, and then in halves if that fails.
    async fn round_trip(&mut self, trials: &[Trial]) {
        let mut whole = Trial::default();
        for trial in trials.iter().cloned() {
            whole.columns.extend(trial.columns);
            whole.checks.extend(trial.checks);
            whole.expected.extend(trial.expected);
        }
        let outcome = match self.run(&whole, SETTINGS).await {
            Ok(printed) => self
                .run(&printed, LOADERS_SETTINGS)
                .await
                .map_err(|it| format!("once loaded, {it}")),
            Err(error) => Err(format!("before the dump, {error}")),
        };
        match (outcome, trials) {
            (Ok(_), _) => self.loaded += trials.len(),
            // A definition may not hold it at all.
            (Err(error), [_]) if error.starts_with("before the dump, 0A000") => {}
            (Err(error), [only]) => self.mistakes.push(format!("{}: {error}", only.source)),
            (Err(_), _) => {
                for half in trials.chunks(trials.len().div_ceil(2)) {
                    Box::pin(self.round_trip(half)).await;
                }
            }
        }
    }
}

/// Fails if any of them changes its meaning, or if fewer than `at_least` expressions were loaded.
fn check(forms: impl IntoIterator<Item = Form>, at_least: usize) {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            shards: 1,
            ..Layout::default()
        };
        let cluster = Cluster::start(&sim, &layout).await;
        let mut tester = Tester {
            db: cluster.connect(0).await.unwrap(),
            trials: Vec::new(),
            loaded: 0,
            mistakes: Vec::new(),
        };
        tester.db.execute(SCHEMA).await.unwrap();
        tester.db.execute(SETTINGS).await.unwrap();
        for form in forms {
            tester.add(&form).await;
        }
        for batch in std::mem::take(&mut tester.trials).chunks(BATCH) {
            tester.round_trip(batch).await;
        }
        let Tester {
            loaded, mistakes, ..
        } = tester;
        assert!(mistakes.is_empty(), "{}", mistakes.join("\n"));
        assert!(loaded >= at_least, "only {loaded} expressions were loaded");
    });
}

/// Those that a definition can call: no aggregates, and none that returns a set.
fn library_calls(of_operators: bool) -> impl Iterator<Item = Form> {
    let is_scalar = |it: &Function| it.operation(Type::Void).is_some() && !it.returns_set();
    let chosen =
        Function::all().filter(move |it| is_scalar(it) && it.is_operator() == of_operators);
    chosen.flat_map(calls_of)
}

#[test]
fn every_function_keeps_its_meaning_in_a_dump() {
    check(library_calls(false), 2500);
}

#[test]
fn every_operator_keeps_its_meaning_in_a_dump() {
    check(library_calls(true), 1800);
}

#[test]
fn every_cast_keeps_its_meaning_in_a_dump() {
    let mut targets = Vec::from_iter(every_operand().into_iter().map(|it| it.ty));
    targets.extend(SIZED_TYPES.split(' ').map(str::to_owned));
    let casts_of = |from: Operand| {
        let casts = (targets.iter()).map(|to| Form::new(format!("$1::{to}"), [from.clone()]));
        Vec::from_iter(casts)
    };
    check(every_operand().into_iter().flat_map(casts_of), 2400);
}

#[test]
fn every_form_of_one_operand_keeps_its_meaning_in_a_dump() {
    let forms_of = |operand: Operand| FORMS_OF_ONE.map(|text| Form::new(text, [operand.clone()]));
    check(every_operand().into_iter().flat_map(forms_of), 1500);
}

#[test]
fn every_form_of_two_operands_keeps_its_meaning_in_a_dump() {
    let mut pairs = Vec::from_iter(every_operand().into_iter().map(|it| [it.clone(), it]));
    for wide in Type::ALL.into_iter().filter(|it| !literals(*it).is_empty()) {
        for narrow in narrower_than(wide) {
            pairs.extend([[narrow, wide], [wide, narrow]].map(|it| it.map(Operand::of)));
        }
    }
    let forms_of = |pair: [Operand; 2]| FORMS_OF_TWO.map(|text| Form::new(text, pair.clone()));
    check(pairs.into_iter().flat_map(forms_of), 2600);
}

#[test]
fn unusual_constants_keep_their_meaning_in_a_dump() {
    let constants = [
        ("int2 int4 int8 numeric float4 float8", "-7|0|-0|-32768"),
        ("int4 int8 numeric", "-2147483648|2147483647"),
        ("int8 numeric", "2147483648|-9223372036854775808"),
        ("oid xid8", "0|4294967295"),
        ("xid8", "9223372036854775807|18446744073709551615"),
        (
            "numeric float4 float8",
            "NaN|Infinity|-Infinity|1e30|1e-30|0.10",
        ),
        (
            "date timestamp timestamptz",
            "infinity|-infinity|0044-03-15 BC",
        ),
        ("interval", "-1 day +2 hours|-1 month|0"),
        (
            "text varchar bpchar name public.citext bytea",
            "|''|a  |\\\\|é",
        ),
        (
            "text[] int2[] xid8[] public.cash[]",
            "{}|{NULL}|[2:2]={NULL}",
        ),
        ("int2[] int8[] xid8[]", "{{1},{2}}"),
        ("json jsonb", "null|\"''\"|-0.0"),
    ];
    let mut forms = Vec::new();
    for (types, literals) in constants {
        for (ty, literal) in types
            .split(' ')
            .flat_map(|ty| literals.split('|').map(move |it| (ty, it)))
        {
            let texts = ["$1", "-$1", "$1 - $1", "COALESCE($1, $1)", "ARRAY[$1]"];
            forms.extend(texts.map(|it| Form::new(it, [Operand::named((ty, literal))])));
        }
    }
    check(forms, 500);
}
