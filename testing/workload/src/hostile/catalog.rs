//! What the server says that it can compute. A new function, operator, cast or type is attacked
//! as soon as the catalogs list it.

use std::collections::BTreeMap;

use postgres_protocol::Oid;

use super::boundaries;
use super::template::Template;
use crate::TcpConnection;
use crate::connection::Error;
use crate::random::Random;

const TYPES: &str = "
    SELECT t.oid, t.typname, format_type(t.oid, -1), t.typlen, t.typarray
    FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
    WHERE nspname IN ('pg_catalog', 'hostile') AND t.typarray <> 0
        AND (typtype IN ('b', 'e') OR typname = 'record') AND typname NOT LIKE '\\_%'";
/// Each row has a kind, a name, the types of the arguments and of the result, and whether the last
/// argument repeats. The routines that read and write types cannot be called.
const ROUTINES: [&str; 3] = [
    "SELECT CASE WHEN proretset THEN 's' ELSE prokind::text END, proname, proargtypes, prorettype,
        provariadic <> 0
    FROM pg_proc WHERE oid NOT IN (
        SELECT unnest(ARRAY[typinput::oid, typoutput::oid, typreceive::oid, typsend::oid]) FROM pg_type)
    ORDER BY oid",
    "SELECT 'o', oprname, concat(nullif(oprleft, 0), ' ', oprright), oprresult, false
    FROM pg_operator ORDER BY oid",
    "SELECT 'c', '', castsource, casttarget, false FROM pg_cast ORDER BY oid",
];
/// `anyarray` and `anycompatiblearray`.
const ANY_ARRAY: [Oid; 2] = [2277, 5078];
const ANY_ENUM: Oid = 3500;
const VOID: Oid = 2278;

#[derive(Debug)]
pub struct Type {
    pub oid: Oid,
    /// As the catalog has it. That of an array is its element's, after an underscore.
    pub name: String,
    pub sql: String,
    pub length: i16,
    pub element: Option<Oid>,
    pub array: Option<Oid>,
    /// Whether a column can have this type.
    is_storable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Scalar,
    Aggregate,
    Set,
}

/// A function, operator, cast, aggregate, or form of SQL's own grammar.
pub struct Routine {
    pub signature: String,
    pub class: Class,
    /// The ways to write a call. Their holes name the types of the arguments.
    pub spellings: Vec<Template>,
    /// The name of a type, or `T` or `T[]`.
    pub returns: String,
}

#[derive(Default)]
pub struct Catalog {
    pub types: BTreeMap<Oid, Type>,
    pub routines: Vec<Routine>,
    by_name: BTreeMap<String, Oid>,
    /// The types that a column can have, but for arrays.
    scalars: Vec<Oid>,
}

impl Catalog {
    pub async fn read(connection: &mut TcpConnection) -> Result<Self, Error> {
        let mut catalog = Self::default();
        for row in connection.query(TYPES).await?.rows {
            let [oid, name, sql, length, array] = fields(row)?;
            catalog.add_type(Type {
                oid: number(&oid)?,
                name,
                length: number(&length)?,
                element: None,
                array: Some(number(&array)?),
                is_storable: is_storable(connection, &sql).await?,
                sql,
            });
        }
        // The enum's OID differs from run to run, and must not change what is drawn.
        catalog.scalars.sort_by_key(|oid| &catalog.types[oid].name);
        for query in ROUTINES {
            for row in connection.query(query).await?.rows {
                catalog.add_routine(fields(row)?)?;
            }
        }
        for form in include_str!("forms.txt").lines() {
            let (returns, call) = form.split_once(" = ").expect("a form has a type");
            catalog.routines.push(Routine {
                signature: call.to_owned(),
                class: Class::Scalar,
                spellings: vec![Template::parse(call)],
                returns: returns.to_owned(),
            });
        }
        Ok(catalog)
    }

    #[cfg(test)]
    pub fn of_text_alone() -> Self {
        let mut catalog = Self::default();
        catalog.add_type(Type {
            oid: 25,
            name: "text".into(),
            sql: "text".into(),
            length: -1,
            element: None,
            array: Some(1009),
            is_storable: true,
        });
        let lower = ["f", "lower", "25", "25", "f"].map(String::from);
        catalog.add_routine(lower).unwrap();
        catalog
    }

    /// Adds a type that is no array, and the array of it.
    fn add_type(&mut self, scalar: Type) {
        self.scalars
            .extend(scalar.is_storable.then_some(scalar.oid));
        let of_array = Type {
            oid: scalar.array.expect("only types with arrays are listed"),
            name: format!("_{}", scalar.name),
            sql: format!("{}[]", scalar.sql),
            length: -1,
            element: Some(scalar.oid),
            array: None,
            is_storable: scalar.is_storable,
        };
        for ty in [scalar, of_array] {
            self.by_name.insert(ty.name.clone(), ty.oid);
            self.types.insert(ty.oid, ty);
        }
    }

    fn add_routine(&mut self, row: [String; 5]) -> Result<(), Error> {
        let [kind, name, arguments, returns, is_variadic] = row;
        let returns = number(&returns)?;
        let arguments = arguments.split_whitespace().map(number);
        let names = arguments.map(|oid| Ok(self.hole_name(oid?)));
        let names = names.collect::<Result<Vec<_>, Error>>()?;
        let hole = |ty: &&str| match boundaries::hint(&name) {
            Some(pool) if ["text", "name"].contains(ty) => format!("${{{ty} or {pool}}}"),
            _ => format!("${{{ty}}}"),
        };
        let holes: Vec<_> = names.iter().map(hole).collect();
        let (list, function) = (
            holes.join(", "),
            format!("\"{}\"", name.replace('.', "\".\"")),
        );
        let mut calls = vec![match (kind.as_str(), &holes[..]) {
            ("o", [right]) => format!("({name} {right})"),
            ("o", [left, right]) => format!("({left} {name} {right})"),
            ("a", []) => format!("{function}(*)"),
            ("c", _) => match self.types.get(&returns) {
                Some(target) => format!("CAST({list} AS {})", target.sql),
                None => return Ok(()),
            },
            _ => format!("{function}({list})"),
        }];
        if let Some((last, others)) = holes.split_last() {
            if is_variadic == "t" {
                calls.push(format!("{function}({list}, {last})"));
            } else if kind == "a" {
                let others = others.join(", ");
                let within = format!("{function}({others}) WITHIN GROUP (ORDER BY {last})");
                calls.extend([calls[0].clone(), within]);
                calls.push(format!("{function}(DISTINCT {list})"));
            }
        }
        let returns = match returns {
            VOID => "void".to_owned(),
            _ => self.hole_name(returns).to_owned(),
        };
        self.routines.push(Routine {
            signature: format!("{name}({}) -> {returns}", names.join(", ")),
            class: match kind.as_str() {
                "a" => Class::Aggregate,
                "s" => Class::Set,
                _ => Class::Scalar,
            },
            spellings: calls.iter().map(|call| Template::parse(call)).collect(),
            returns,
        });
        Ok(())
    }

    fn hole_name(&self, oid: Oid) -> &str {
        match self.types.get(&oid) {
            Some(ty) => &ty.name,
            None if ANY_ARRAY.contains(&oid) => "T[]",
            None if oid == ANY_ENUM => "mood",
            None => "T",
        }
    }

    /// The type that a hole names, where `T` stands for `generic`.
    pub fn resolve<'a>(&'a self, name: &str, generic: &'a Type) -> Option<&'a Type> {
        match name.strip_suffix("[]") {
            Some(element) => {
                let element = self.resolve(element, generic)?;
                Some(element.array.map_or(element, |oid| &self.types[&oid]))
            }
            None if name == "T" => Some(generic),
            None => self.by_name.get(name).map(|oid| &self.types[oid]),
        }
    }

    /// Any type that a column can have, but an array.
    pub fn any_type(&self, random: &mut Random) -> &Type {
        &self.types[random.choose(&self.scalars)]
    }

    /// The types for which the table of samples has a column.
    pub fn column_types(&self) -> impl Iterator<Item = &Type> {
        let scalars = self.scalars.iter().map(|oid| &self.types[oid]);
        scalars.flat_map(|ty| [ty].into_iter().chain(ty.array.map(|it| &self.types[&it])))
    }
}

impl Type {
    /// This type's column in the table of samples.
    pub fn column(&self) -> Option<String> {
        self.is_storable.then(|| format!("c_{}", self.name))
    }
}

async fn is_storable(connection: &mut TcpConnection, ty: &str) -> Result<bool, Error> {
    let probe = format!("BEGIN; CREATE TABLE probe (a {ty}, b {ty}[])");
    let is_storable = match connection.query(&probe).await {
        Err(Error::Server(_)) => false,
        outcome => outcome.map(|_| true)?,
    };
    connection.query("ROLLBACK").await?;
    Ok(is_storable)
}

fn fields<const N: usize>(row: Vec<Option<String>>) -> Result<[String; N], Error> {
    let fields: Vec<_> = row.into_iter().map(Option::unwrap_or_default).collect();
    (fields.try_into()).map_err(|row| Error::Unexpected(format!("{row:?} from its catalogs")))
}

fn number<T: std::str::FromStr>(text: &str) -> Result<T, Error> {
    (text.parse()).map_err(|_| Error::Unexpected(format!("{text:?} for a number")))
}
