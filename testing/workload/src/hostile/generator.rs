//! Makes an episode from a script, by filling its holes.
//!
//! | hole | becomes |
//! |---|---|
//! | `${int4}`, `${text[]}`, `${T}` | a value of that type: a literal, a parameter or a call |
//! | `${patterns}`, `${text or units}` | a text from that pool of `boundaries.txt` |
//! | `${call}`, `${aggregate}`, `${set}` | a call of any routine of that class. `T` is the type of a `${call}` |
//! | `${@...}` | the same, and its values may be columns of the table of samples |
//! | `${type}`, `${column}`, `${huge}`, `${field}` | `T`'s name, its column, a huge value of it, and one for COPY |
//! | `${n}`, `${i}`, `${previous}` | the episode's size, the number of the repetition, and that less one |
//! | `${id}`, `${integer}`, `${isolation}`, `${timeout}`, `${newline}` | bare words |

use std::time::Duration;

use super::binary;
use super::boundaries::{self, Pool};
use super::catalog::{Catalog, Class, Type};
use super::fixtures::SAMPLE_ROWS;
use super::request::{self, Conduct, Format, Parameter, Protocol, Request, Statement};
use super::script::{Line, Script, Spoiling};
use super::template::{self, Piece, Template};
use crate::random::Random;

const MAX_DEPTH: usize = 3;
const MAX_PARAMETERS: usize = i16::MAX as usize;
/// One value in this many is huge.
const HUGE_ODDS: i64 = 150;
/// How many routines are drawn in search of one that fits a place.
const MAX_DRAWS: usize = 10_000;
const ISOLATION_LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];

/// An episode, whose requests are made as they are wanted.
pub struct Episode<'a> {
    pub script: &'a Script,
    lines: std::vec::IntoIter<&'a Line>,
    catalog: &'a Catalog,
    random: Random,
    timeout_ms: u32,
    size: usize,
    one_type: Option<&'a Type>,
    /// What the request that is being made has so far.
    routines: Vec<usize>,
    parameters: Option<Vec<Parameter>>,
}

/// Where a hole is.
#[derive(Clone, Copy)]
struct Place<'a> {
    generic: &'a Type,
    has_columns: bool,
    depth: usize,
    repetition: usize,
}

impl<'a> Episode<'a> {
    pub fn new(
        scripts: &'a [Script],
        catalog: &'a Catalog,
        mut random: Random,
        timeout_ms: u32,
    ) -> Self {
        let mut draw = random.below(scripts.iter().map(|it| it.weight).sum());
        let is_drawn = |it: &&Script| draw.checked_sub(it.weight).map(|it| draw = it).is_none();
        let script = scripts.iter().find(is_drawn).expect("the draw is in range");
        let lines = match script.is_any_line {
            true => vec![random.choose(&script.lines)],
            false => (script.lines.iter())
                .flat_map(|line| std::iter::repeat_n(line, line.times))
                .collect(),
        };
        Self {
            script,
            lines: lines.into_iter(),
            catalog,
            timeout_ms,
            size: template::size(&mut random, script.max_size.unwrap_or(1)),
            one_type: (script.has_one_type).then(|| any_column_type(catalog, &mut random)),
            random,
            routines: Vec::new(),
            parameters: None,
        }
    }

    fn request(&mut self, line: &Line) -> Request {
        let protocol = match self.random.below(4) {
            _ if line.copy_data.is_some() => Protocol::Simple,
            0 => Protocol::Extended(Format::Text),
            1 => Protocol::Extended(Format::Binary),
            _ => Protocol::Simple,
        };
        let takes_parameters = ["SELECT", "INSERT", "UPDATE", "DELETE", "BEGIN", "ROLLBACK"]
            .iter()
            .any(|verb| line.source.starts_with(verb));
        self.parameters = (takes_parameters && protocol != Protocol::Simple).then(Vec::new);
        let mut statements = self.statements(&line.statements);
        let data = (line.copy_data.as_ref()).map(|it| self.statements(it).remove(0).sql);
        if line.spoiling == Some(Spoiling::Misspell) {
            statements[0].sql = misspell(&statements[0].sql, &mut self.random);
        }
        let mut messages = request::encode(&statements, protocol, data.as_deref());
        let delay = Duration::from_millis(template::size(&mut self.random, 1000) as u64);
        let odds = self.script.max_size.map_or(2000, |_| 20);
        let conduct = match self.random.below(odds) {
            _ if line.spoiling == Some(Spoiling::Garble) => {
                binary::damage(&mut messages, &mut self.random);
                Conduct::Abandon(delay / 50)
            }
            0 => Conduct::Abandon(delay),
            1 => Conduct::Cancel(delay),
            _ => Conduct::Wait,
        };
        Request {
            statements,
            messages,
            conduct,
            routines: std::mem::take(&mut self.routines),
        }
    }

    fn statements(&mut self, template: &Template) -> Vec<Statement> {
        let call = self.draw_routine(Class::Scalar, self.one_type);
        let any = self.catalog.any_type(&mut self.random);
        let returned = self
            .catalog
            .resolve(&self.catalog.routines[call].returns, any);
        let typed = returned.filter(|it| it.column().is_some()).unwrap_or(any);
        let mut statements = vec![Statement::default()];
        let repetitions = self.size.min(template.max_repetitions());
        template.expand(repetitions, |piece, repetition| match piece {
            Piece::Text(text) => {
                for (part, number) in text.split(';').zip(0..) {
                    if number > 0 {
                        self.end_statement(&mut statements);
                        statements.push(Statement::default());
                    }
                    last(&mut statements).sql += part;
                }
            }
            Piece::Hole(hole) => {
                let name = hole.trim_start_matches('@');
                let generic = if name == "call" { any } else { typed };
                let place = Place {
                    generic: self.one_type.unwrap_or(generic),
                    has_columns: hole.starts_with('@'),
                    depth: if repetition > 0 { MAX_DEPTH } else { 0 },
                    repetition,
                };
                last(&mut statements).sql += &match name {
                    "call" => self.call(call, place),
                    _ => self.fill(name, place),
                };
            }
            Piece::Repeated(_) => unreachable!("repetitions do not nest"),
        });
        self.end_statement(&mut statements);
        statements
    }

    fn end_statement(&mut self, statements: &mut [Statement]) {
        if let Some(parameters) = &mut self.parameters {
            last(statements).parameters = std::mem::take(parameters);
        }
    }

    fn fill(&mut self, hole: &str, place: Place<'a>) -> String {
        let generic = place.generic;
        match hole {
            "n" => self.size.to_string(),
            "i" => place.repetition.to_string(),
            "previous" => (place.repetition - 1).to_string(),
            "id" => self.random.up_to(SAMPLE_ROWS as i64).to_string(),
            "integer" => {
                let pool = *self.random.choose(&["int2", "int4", "int8"]);
                let pool = boundaries::pool(pool).expect("integers have pools");
                self.random.choose(&pool.small).clone()
            }
            "isolation" => self.random.choose(&ISOLATION_LEVELS).to_string(),
            "timeout" => self.timeout_ms.to_string(),
            "newline" => "\n".to_owned(),
            "type" => generic.sql.clone(),
            "column" => generic.column().expect("the generic type has a column"),
            "field" => self.pool_of(generic).small(&mut self.random),
            "huge" => {
                let text = self.pool_of(generic).huge(&mut self.random);
                self.literal(&text, generic)
            }
            "aggregate" | "set" => {
                let class = [Class::Aggregate, Class::Set][usize::from(hole == "set")];
                let (routine, generic) = (self.draw_routine(class, None), self.any_type());
                self.call(routine, Place { generic, ..place })
            }
            _ => self.argument(hole, place),
        }
    }

    /// Fills a hole that names a type, a pool of texts, or both.
    fn argument(&mut self, hole: &str, place: Place<'a>) -> String {
        let (ty, pool) = hole.split_once(" or ").unwrap_or((hole, hole));
        let resolve = |name| self.catalog.resolve(name, place.generic);
        match resolve(ty) {
            Some(ty) if pool == hole || self.random.one_in(3) => self.value(ty, place),
            ty => {
                let ty = ty.or(resolve("text")).expect("the server has text");
                let pool = boundaries::pool(pool).unwrap_or_else(|| panic!("no hole is {hole}"));
                self.constant(pool, ty, place)
            }
        }
    }

    /// Draws a routine of `class`, and if possible one that takes an argument of type `taking`.
    fn draw_routine(&mut self, class: Class, taking: Option<&Type>) -> usize {
        let routines = &self.catalog.routines;
        let wanted = taking.map(|ty| match ty.element {
            Some(_) => "T[]",
            None => &ty.name,
        });
        let mut draws = 0;
        loop {
            let index = self.random.below(routines.len());
            let (routine, is_choosy) = (&routines[index], draws < MAX_DRAWS);
            let arguments = routine.signature.split(" -> ").next().unwrap_or_default();
            let takes_it = wanted.is_none_or(|name| arguments.contains(name));
            if routine.class == class && (takes_it || !is_choosy) {
                return index;
            }
            draws += 1;
        }
    }

    fn call(&mut self, routine: usize, place: Place<'a>) -> String {
        self.routines.push(routine);
        let spelling = self
            .random
            .choose(&self.catalog.routines[routine].spellings);
        let inside = Place {
            depth: place.depth + 1,
            ..place
        };
        let mut sql = String::new();
        spelling.expand(0, |piece, _| match piece {
            Piece::Text(text) => sql += text,
            Piece::Hole(hole) => sql += &self.fill(hole, inside),
            Piece::Repeated(_) => unreachable!("repetitions do not nest"),
        });
        sql
    }

    fn value(&mut self, ty: &'a Type, place: Place<'a>) -> String {
        if place.depth < MAX_DEPTH
            && self.random.one_in(5)
            && let Some(call) = self.call_returning(ty, place)
        {
            return call;
        }
        if let Some(column) = ty.column().filter(|_| place.has_columns)
            && !self.random.one_in(3)
        {
            return column;
        }
        let element = ty.element.map(|oid| &self.catalog.types[&oid]);
        match element {
            _ if self.random.one_in(30) => format!("NULL::{}", ty.sql),
            Some(element) if self.random.one_in(2) || element.name == "record" => {
                let [first, second] = [(); 2].map(|()| self.value(element, place));
                format!("ARRAY[{first}, {second}]")
            }
            None if ty.name == "record" && !self.random.one_in(8) => {
                format!("ROW({}, 1)", self.value(place.generic, place))
            }
            _ => {
                let pool = self.pool_of(ty);
                self.constant(pool, ty, place)
            }
        }
    }

    fn call_returning(&mut self, ty: &'a Type, place: Place<'a>) -> Option<String> {
        let routines = &self.catalog.routines;
        let element = ty.element.map(|oid| &self.catalog.types[&oid]);
        let generic = element.unwrap_or(ty);
        generic.column()?;
        let mut draws = (0..MAX_DRAWS).map(|_| self.random.below(routines.len()));
        let routine = draws.find(|&index| {
            let returns = self.catalog.resolve(&routines[index].returns, generic);
            routines[index].class == Class::Scalar && returns.is_some_and(|it| it.oid == ty.oid)
        })?;
        Some(self.call(routine, Place { generic, ..place }))
    }

    fn pool_of(&mut self, ty: &Type) -> &'static Pool {
        let own = boundaries::pool(ty.element.map_or(&ty.name, |_| "arrays"));
        let own = own.filter(|_| !self.random.one_in(40));
        own.unwrap_or_else(|| boundaries::any_pool(&mut self.random))
    }

    fn constant(&mut self, pool: &Pool, ty: &Type, place: Place<'a>) -> String {
        if self.has_room_for_parameter() && self.random.one_in(4) {
            let bytes = binary::value(self.catalog, ty, &mut self.random);
            return self.parameter(ty, Format::Binary, bytes);
        }
        let text = match place.repetition == 0 && self.random.one_in(HUGE_ODDS) {
            true => pool.huge(&mut self.random),
            false => pool.small(&mut self.random),
        };
        self.literal(&text, ty)
    }

    fn literal(&mut self, text: &str, ty: &Type) -> String {
        match self.has_room_for_parameter() && !self.random.one_in(3) {
            true => self.parameter(ty, Format::Text, text.into()),
            false => format!("'{}'::{}", text.replace('\'', "''"), ty.sql),
        }
    }

    fn has_room_for_parameter(&self) -> bool {
        (self.parameters.as_ref()).is_some_and(|it| it.len() < MAX_PARAMETERS)
    }

    fn parameter(&mut self, ty: &Type, format: Format, bytes: Vec<u8>) -> String {
        let parameters = self.parameters.get_or_insert_default();
        let (sql, ty) = (&ty.sql, ty.oid);
        parameters.push(Parameter { ty, format, bytes });
        format!("${}::{sql}", parameters.len())
    }

    fn any_type(&mut self) -> &'a Type {
        self.catalog.any_type(&mut self.random)
    }
}

impl Iterator for Episode<'_> {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let line = self.lines.next()?;
        Some(self.request(line))
    }
}

fn any_column_type<'a>(catalog: &'a Catalog, random: &mut Random) -> &'a Type {
    let scalar = catalog.any_type(random);
    let array = scalar.array.filter(|_| random.one_in(4));
    array.map_or(scalar, |oid| &catalog.types[&oid])
}

fn last(statements: &mut [Statement]) -> &mut Statement {
    statements.last_mut().expect("there is a statement")
}

/// Drops one word of `sql`, or puts another of its words there.
fn misspell(sql: &str, random: &mut Random) -> String {
    let mut words: Vec<_> = sql.split_inclusive([' ', '(', ')']).collect();
    let (place, other) = (random.below(words.len()), *random.choose(&words));
    match random.below(3) {
        0 => drop(words.remove(place)),
        1 => words.insert(place, other),
        _ => words[place] = other,
    }
    words.concat()
}
