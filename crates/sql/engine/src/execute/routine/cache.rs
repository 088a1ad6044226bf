//! Parsed bodies and the plans of their statements, shared by all of a thread's sessions.
//!
//! A plan keeps its catalog alive, so everything is forgotten as soon as a later epoch is seen.

use std::rc::{Rc, Weak};

use base::HashMap;
use base::effort::SharedCell;
use binder::ValueType;
use binder::indexed::{Reach, Reaches};
use catalog::{Body, Catalog, Index, Oid, Routine, Table};
use coordinator::CatalogEpoch;
use parser::ast::Statement;
use parser::ast::plpgsql::{Heading, Program, Slot};
use planner::Plan;
use types::{Expr, Modifier, SqlError, Type};

use crate::{Charge, Memory, Outlook};

/// For how many roles, search paths, catalogs and kinds of record one statement keeps a plan.
const MAX_PLANS: usize = 32;
/// What is parsed takes at most this fraction of the coordinator's memory.
const BODIES_IN_MEMORY: usize = 32;

#[derive(Default)]
pub struct Routines(SharedCell<Kept>);

#[derive(Default)]
struct Kept {
    epoch: CatalogEpoch,
    bodies: HashMap<Oid, (Rc<Routine>, Rc<Compiled>)>,
    body_bytes: usize,
    conversions: HashMap<(Type, Type, Option<Modifier>), Rc<Site>>,
    /// By index, with the catalog in which each was worked out.
    reaches: HashMap<Oid, (Weak<Catalog>, Rc<Reach>)>,
}

pub(super) struct Compiled {
    pub code: Code,
    /// One for each of its statements and expressions.
    pub sites: Vec<Site>,
    charge: Charge,
}

pub(super) enum Code {
    PlPgSql(Program),
    Sql(Vec<Statement>),
    Aggregate,
}

/// The ways in which one statement has been planned lately, the latest first.
#[derive(Default)]
pub(super) struct Site(SharedCell<Vec<(Rc<Planned>, Charge)>>);

pub(super) struct Planned {
    pub plan: Rc<Plan>,
    pub outlook: Outlook,
    /// The trigger whose transition tables it could name.
    pub trigger: Option<Oid>,
    /// True if it was planned for an index or a generated column, and so has had no call inlined.
    pub is_confined: bool,
    pub collation: Option<types::Collation>,
    /// What its parameters stand for, and the types that those had.
    pub variables: Vec<(Slot, ValueType)>,
    /// Its outputs, if it is a query with nothing else.
    pub simple: Option<Vec<Expr>>,
    /// Whether it has those, and a call that [follows templates](super::template) may work them out.
    pub is_at_hand: bool,
    /// If not, it is the same at any snapshot.
    pub touches_data: bool,
}

impl Site {
    pub fn find(
        &self,
        catalog: &Rc<Catalog>,
        suits: impl Fn(&Planned) -> bool,
    ) -> Option<Rc<Planned>> {
        let all = self.0.borrow();
        let mut all = all.iter().map(|it| &it.0);
        all.find(|it| Rc::ptr_eq(&it.plan.plan_context.catalog, catalog) && suits(it))
            .cloned()
    }

    pub fn keep(&self, planned: &Rc<Planned>, charge: Charge) {
        let mut all = self.0.borrow_mut();
        all.truncate(MAX_PLANS - 1);
        all.insert(0, (planned.clone(), charge));
    }
}

impl Compiled {
    /// `parse` is given `text` once there is room for what it will make.
    pub fn new(
        text: &str,
        memory: &Memory,
        parse: impl FnOnce(&str) -> Result<Code, SqlError>,
    ) -> Result<Self, SqlError> {
        let (census, mut charge) = (parser::Census::of(text), memory.charge());
        charge.try_set(crate::prepared::kept_bytes(text, census, &[], &[]))?;
        let code = parse(text)?;
        let count = match &code {
            Code::PlPgSql(program) => program.sites,
            Code::Sql(statements) => statements.len(),
            Code::Aggregate => 2,
        };
        Ok(Self {
            code,
            sites: (0..count).map(|_| Site::default()).collect(),
            charge,
        })
    }
}

impl Routines {
    /// Its body, if that has been [compiled](Self::compile) and is still kept.
    pub(super) fn known(
        &self,
        routine: &Rc<Routine>,
        epoch: CatalogEpoch,
        memory: &Memory,
    ) -> Option<Rc<Compiled>> {
        let is_stale =
            |it: &Kept| it.epoch < epoch || it.body_bytes > memory.limit_bytes() / BODIES_IN_MEMORY;
        if is_stale(&self.0.borrow()) {
            self.0.replace(Kept {
                epoch,
                ..Kept::default()
            });
        }
        let kept = self.0.borrow();
        let (compiled_from, compiled) = kept.bodies.get(&routine.oid)?;
        Rc::ptr_eq(compiled_from, routine).then(|| compiled.clone())
    }

    pub(super) fn compile(
        &self,
        routine: &Rc<Routine>,
        memory: &Memory,
    ) -> Result<Rc<Compiled>, SqlError> {
        let compiled = Rc::new(match &routine.body {
            Body::PlPgSql(text) => Compiled::new(text, memory, |it| {
                parser::parse_plpgsql(it, &Heading::of(routine)).map(Code::PlPgSql)
            }),
            Body::Sql(text) => {
                Compiled::new(text, memory, |it| parser::parse_stored(it).map(Code::Sql))
            }
            Body::Standard { text, .. } => Compiled::new(text, memory, |it| {
                parser::parse_standard_body(it).map(Code::Sql)
            }),
            Body::Aggregate(_) => Compiled::new("", memory, |_| Ok(Code::Aggregate)),
        }?);
        let mut kept = self.0.borrow_mut();
        kept.body_bytes += compiled.charge.bytes();
        kept.bodies
            .insert(routine.oid, (routine.clone(), compiled.clone()));
        Ok(compiled)
    }

    pub(super) fn reach(&self, table: &Table, index: &Index, catalog: &Rc<Catalog>) -> Rc<Reach> {
        const MAX_REACHES: usize = 64;
        let weak = Rc::downgrade(catalog);
        if let Some((_, known)) =
            (self.0.borrow().reaches.get(&index.oid)).filter(|it| it.0.ptr_eq(&weak))
        {
            return known.clone();
        }
        let reach = Reaches::new(catalog).of(table, index);
        let reaches = &mut self.0.borrow_mut().reaches;
        if reaches.len() >= MAX_REACHES {
            reaches.clear();
        }
        reaches.insert(index.oid, (weak, reach.clone()));
        reach
    }

    pub(super) fn conversion(&self, from: Type, to: &ValueType, epoch: CatalogEpoch) -> Rc<Site> {
        const MAX_CONVERSIONS: usize = 4096;
        let mut kept = self.0.borrow_mut();
        if kept.epoch < epoch || kept.conversions.len() >= MAX_CONVERSIONS {
            *kept = Kept {
                epoch,
                ..Kept::default()
            };
        }
        kept.conversions
            .entry((from, to.ty, to.modifier))
            .or_default()
            .clone()
    }
}
