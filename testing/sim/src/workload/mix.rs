//! Draws transactions.
//!
//! Whatever a client fails to hear, the store must show whether its transaction committed. So each
//! writer leaves a row that names it, and if its effect could depend on its snapshot, that too.

use std::cell::Cell;
use std::time::Duration;

use simhost::Random;

use super::{Delivery, Ending, Filter, Plan, Row, Shape, Statement, Table};
use crate::client::Protocol;

pub const OPENING_BALANCE: i64 = 100;
const MERCHANT: i64 = 1;
const SCRATCH_TABLES: usize = 2;

/// How accounts are chosen.
#[derive(Clone, Copy, Debug)]
pub enum Skew {
    Uniform,
    /// One account takes 30% of the choices.
    Hot,
    Zipf,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// Write-only, in id order, in one round trip.
    PipelinedTransfer,
    /// The same, always to one merchant.
    Sale,
    /// Any few writes whose rows are sure to be found, in any order, in one round trip.
    BlindMedley,
    /// Reads as well as writes, and takes its rows in any order.
    CarelessTransfer,
    Audit,
    /// Any few reads.
    Report,
    /// Any few reads and writes.
    Medley,
    /// Reads a table through a cursor, and writes to it meanwhile.
    Cursor,
    /// Rewrites all of a table, and reads it back.
    Sweeping,
    /// One statement, committed by itself.
    Single,
    /// Creates, uses or drops a scratch table.
    Schema,
    /// Writes blindly to a table that may just have been dropped, and whose name is never reused.
    Fleeting,
}

/// The kinds of transaction in one run, and the rows that they favour.
#[derive(Clone, Debug)]
pub struct Mix {
    pub accounts: i64,
    pub items: i64,
    skew: Skew,
    /// Each as many times as its weight.
    kinds: Vec<Kind>,
    /// The newest fleeting table, which is numbered after its creator.
    fleeting: Cell<Option<Table>>,
}

impl Mix {
    /// The most accounts that a seed draws.
    pub const MAX_ACCOUNTS: i64 = 32;

    pub fn draw(random: &Random) -> Self {
        use Kind::*;
        let mut kinds = vec![PipelinedTransfer, Audit];
        for kind in [
            PipelinedTransfer,
            Sale,
            BlindMedley,
            CarelessTransfer,
            Audit,
            Report,
            Medley,
            Cursor,
            Sweeping,
            Single,
            Schema,
            Fleeting,
        ] {
            kinds.extend(vec![kind; random.pick(&[0, 0, 1, 2, 5])]);
        }
        if random.chance(0.25) {
            kinds.extend([random.pick(&[PipelinedTransfer, Sale, BlindMedley, Fleeting]); 20]);
        }
        Self {
            accounts: random.pick(&[2, 4, 8, 16, Self::MAX_ACCOUNTS]),
            items: random.pick(&[2, 6, 20]),
            skew: random.pick(&[Skew::Uniform, Skew::Hot, Skew::Zipf]),
            kinds,
            fleeting: Cell::default(),
        }
    }

    /// Nothing but transfers, of both kinds, among 100 accounts: so a hot one is 1% of them.
    pub fn transfers(skew: Skew) -> Self {
        Self {
            accounts: 100,
            items: 2,
            skew,
            kinds: vec![Kind::PipelinedTransfer, Kind::CarelessTransfer],
            fleeting: Cell::default(),
        }
    }

    pub fn plan(&self, id: i64, random: &Random) -> Plan {
        let draw = Draw {
            mix: self,
            id,
            random,
        };
        match random.pick(&self.kinds) {
            Kind::PipelinedTransfer => draw.pipelined_transfer(),
            Kind::Sale => draw.sale(),
            Kind::BlindMedley => draw.blind_medley(),
            Kind::CarelessTransfer => draw.careless_transfer(),
            Kind::Audit => self.audit(id, random),
            Kind::Report => draw.block(draw.several(Draw::read)),
            Kind::Medley => draw.block(draw.several(Draw::read_or_write)),
            Kind::Cursor => draw.cursor(),
            Kind::Sweeping => draw.sweeping(),
            Kind::Single => draw.single(),
            Kind::Schema => draw.schema(),
            Kind::Fleeting => draw.fleeting(),
        }
    }

    /// Reads every balance.
    pub fn audit(&self, id: i64, random: &Random) -> Plan {
        let shape = random.pick(&[Shape::Rows, Shape::Totals]);
        let select = Statement::Select(Table::Accounts, Filter::All, shape);
        Plan {
            id,
            statements: vec![Statement::Snapshot, select],
            delivery: random.pick(&[Delivery::Interactive, Delivery::Pipelined]),
            protocol: Protocol::Prepared,
            ending: Ending::Commit,
            thinking: Duration::ZERO,
        }
    }

    pub fn opening_accounts(&self) -> Vec<Statement> {
        let rows = (1..=self.accounts).map(|id| vec![id, OPENING_BALANCE]);
        let copy = Statement::CopyIn(Table::Accounts, rows.collect());
        vec![copy, Statement::Receipt]
    }

    /// Writes every row that any client may have locked, whether or not it exists.
    pub fn touch_every_row(&self, id: i64) -> Vec<Statement> {
        let items = (1..=self.items).map(|item| vec![item, 0, id]);
        vec![
            Statement::Add(Table::Accounts, Filter::All, 1),
            Statement::Delete(Table::Items, Filter::All),
            Statement::Insert(Table::Items, items.collect()),
            Statement::Receipt,
        ]
    }
}

/// The drawing of one transaction.
struct Draw<'a> {
    mix: &'a Mix,
    id: i64,
    random: &'a Random,
}

impl Draw<'_> {
    fn pipelined_transfer(&self) -> Plan {
        let (payer, amount) = (self.row_id(Table::Accounts), self.up_to(100));
        let payee = self.account_other_than(payer);
        let mut changes = [(payer, -amount), (payee, amount)];
        changes.sort_unstable();
        let add = |(id, change)| Statement::Add(Table::Accounts, Filter::Id(id), change);
        let [low, high] = changes.map(add);
        self.write_only(vec![low, high, self.log_transfer(payer, payee, amount)])
    }

    fn sale(&self) -> Plan {
        let (payer, amount) = (self.account_other_than(MERCHANT), self.up_to(10));
        self.write_only(vec![
            Statement::Take(Table::Accounts, Filter::Id(payer), amount),
            self.log_transfer(payer, MERCHANT, amount),
            Statement::Add(Table::Accounts, Filter::Id(MERCHANT), amount),
        ])
    }

    fn blind_medley(&self) -> Plan {
        let mut statements = self.several(Self::blind_write);
        statements.push(self.log_transfer(0, 0, 1));
        self.random.shuffle(&mut statements);
        let delivery = self.random.pick(&[Delivery::Pipelined, Delivery::Implicit]);
        Plan {
            delivery,
            ..self.write_only(statements)
        }
    }

    fn careless_transfer(&self) -> Plan {
        let (payer, amount) = (self.row_id(Table::Accounts), self.up_to(100));
        let payee = self.account_other_than(payer);
        let mut statements = vec![
            Statement::Select(Table::Accounts, Filter::Either(payer, payee), Shape::Rows),
            Statement::Take(Table::Accounts, Filter::Id(payer), amount),
            Statement::Add(Table::Accounts, Filter::Id(payee), amount),
            self.log_transfer(payer, payee, amount),
        ];
        self.random.shuffle(&mut statements);
        self.block(statements)
    }

    fn cursor(&self) -> Plan {
        let table = self.table();
        let add = |_| Statement::Add(table, self.filter(table), self.up_to(9));
        let writes = || (0..self.random.below(2)).map(add);
        let filter = self.random.pick(&[Filter::All, self.filter(table)]);
        let mut statements = Vec::from_iter(writes());
        statements.push(Statement::Declare(table, filter));
        for count in [self.random.below(3) + 1, 100] {
            statements.extend(writes());
            statements.push(Statement::Fetch(count));
        }
        self.block(statements)
    }

    fn sweeping(&self) -> Plan {
        let table = self.table();
        let items = (1..=self.mix.items).map(|item| vec![item, self.up_to(150), self.id]);
        let mut statements = match table {
            Table::Items => vec![
                Statement::Delete(table, Filter::All),
                Statement::Insert(table, items.collect()),
            ],
            _ => Vec::new(),
        };
        statements.push(Statement::Add(table, Filter::All, 1));
        statements.push(Statement::Select(table, self.filter(table), Shape::Rows));
        self.block(statements)
    }

    fn single(&self) -> Plan {
        let item = Filter::Id(self.row_id(Table::Items));
        let statement = match self.random.below(8) {
            0 => Statement::Now,
            1 => Statement::Add(Table::Items, item, self.up_to(9)),
            2 => Statement::Delete(Table::Items, item),
            3 => Statement::Insert(Table::Items, self.new_rows()),
            4 => Statement::CopyIn(Table::Items, self.new_rows()),
            _ => self.read(),
        };
        self.plan(vec![statement], Delivery::Implicit, Ending::Commit)
    }

    fn schema(&self) -> Plan {
        let table = Table::Scratch(self.random.below(SCRATCH_TABLES) as i64);
        let read = Statement::Select(table, Filter::All, Shape::Rows);
        let insert = Statement::Insert(table, self.new_rows());
        let (create, drop) = (Statement::Create(table), Statement::Drop(table));
        self.block(match self.random.below(8) {
            0 => vec![create],
            1 => vec![create, insert, read],
            2 => vec![drop],
            3 => vec![drop, create, read],
            4 | 5 => vec![insert, read],
            _ => vec![read],
        })
    }

    fn fleeting(&self) -> Plan {
        let (newest, choice) = (self.mix.fleeting.get(), self.random.below(20));
        let Some(table) = newest.filter(|_| choice > 0) else {
            let table = Table::Scratch(SCRATCH_TABLES as i64 + self.id);
            self.mix.fleeting.set(Some(table));
            return self.block(vec![Statement::Create(table)]);
        };
        match choice {
            1 => self.block(vec![Statement::Drop(table)]),
            2 => self.block(vec![Statement::Select(table, Filter::All, Shape::Totals)]),
            _ => {
                let insert = Statement::Insert(table, vec![vec![self.id, 1, self.id]]);
                self.write_only(vec![insert, self.log_transfer(0, 0, 1)])
            }
        }
    }

    fn write_only(&self, statements: Vec<Statement>) -> Plan {
        let mut plan = self.plan(statements, Delivery::Pipelined, Ending::Commit);
        if self.random.chance(0.5) {
            plan.protocol = Protocol::Prepared;
        }
        plan
    }

    /// A transaction that tells its snapshot, both to its client and in its receipt.
    fn block(&self, mut statements: Vec<Statement>) -> Plan {
        use {Delivery::*, Ending::*};
        if statements.iter().any(Statement::writes) {
            let place = self.random.below(statements.len() + 1);
            statements.insert(place, Statement::Receipt);
        }
        statements.insert(0, Statement::Snapshot);
        let copies = |statement| matches!(statement, &Statement::CopyIn(..));
        let delivery = match statements.iter().any(copies) {
            true => Interactive,
            false => (self.random).pick(&[Interactive, Interactive, Pipelined, Implicit]),
        };
        let ending = match self.random.below(16) {
            0 if delivery != Implicit => Rollback,
            1 if delivery != Implicit => Abandon,
            _ => Commit,
        };
        self.plan(statements, delivery, ending)
    }

    fn plan(&self, statements: Vec<Statement>, delivery: Delivery, ending: Ending) -> Plan {
        use Protocol::*;
        Plan {
            id: self.id,
            statements,
            delivery,
            protocol: self.random.pick(&[Simple, Extended, Prepared, Prepared]),
            ending,
            thinking: Duration::from_millis(match self.random.below(20) {
                0 => 400,
                1..=3 => 3,
                _ => 0,
            }),
        }
    }

    fn several(&self, one: fn(&Self) -> Statement) -> Vec<Statement> {
        (0..self.up_to(4)).map(|_| one(self)).collect()
    }

    fn read(&self) -> Statement {
        let table = self.table();
        let shape = match self.random.below(12) {
            0 => return Statement::CopyOut(table),
            1 => return Statement::Select(Table::Transfers, Filter::All, Shape::Totals),
            2 | 3 => Shape::First(self.up_to(5)),
            4 => Shape::Largest(self.up_to(3)),
            5 | 6 => Shape::Totals,
            _ => Shape::Rows,
        };
        Statement::Select(table, self.filter(table), shape)
    }

    fn read_or_write(&self) -> Statement {
        let table = self.table();
        match self.random.below(16) {
            0..=2 => Statement::Add(table, self.filter(table), self.up_to(20)),
            3 | 4 => Statement::Take(table, self.filter(table), self.up_to(20)),
            5 | 6 => Statement::Delete(Table::Items, self.filter(Table::Items)),
            7 | 8 => Statement::Insert(Table::Items, self.new_rows()),
            9 => Statement::CopyIn(Table::Items, self.new_rows()),
            10 => Statement::Now,
            _ => self.read(),
        }
    }

    fn blind_write(&self) -> Statement {
        let (accounts, amount) = (Table::Accounts, self.up_to(80));
        let id = self.row_id(accounts);
        match self.random.below(12) {
            0 => Statement::Insert(Table::Items, self.new_rows()),
            1 => Statement::Set(accounts, Filter::Id(id), amount),
            2 => Statement::Add(accounts, Filter::Either(id, self.row_id(accounts)), amount),
            3..=6 => Statement::Add(accounts, Filter::Id(id), amount),
            _ => Statement::Take(accounts, Filter::Id(id), amount),
        }
    }

    fn table(&self) -> Table {
        self.random.pick(&[Table::Accounts, Table::Items])
    }

    fn filter(&self, table: Table) -> Filter {
        let id = self.row_id(table);
        match self.random.below(8) {
            0 => Filter::All,
            1 => Filter::AtLeast(self.up_to(OPENING_BALANCE)),
            2 => Filter::Either(id, self.row_id(table)),
            3 | 4 => Filter::Between(id..=id + self.up_to(6)),
            _ => Filter::Id(id),
        }
    }

    fn new_rows(&self) -> Vec<Row> {
        let row = |_| vec![self.up_to(self.mix.items), self.up_to(150), self.id];
        (0..self.random.pick(&[1, 1, 2, 4])).map(row).collect()
    }

    fn log_transfer(&self, payer: i64, payee: i64, amount: i64) -> Statement {
        Statement::Insert(Table::Transfers, vec![vec![self.id, payer, payee, amount]])
    }

    fn row_id(&self, table: Table) -> i64 {
        let rows = match table {
            Table::Accounts => self.mix.accounts,
            _ => self.mix.items,
        };
        match self.mix.skew {
            Skew::Hot if self.random.chance(0.3) => rows,
            Skew::Uniform | Skew::Hot => self.up_to(rows),
            Skew::Zipf => loop {
                let rank = self.up_to(rows);
                if self.up_to(rank) == 1 {
                    break rank;
                }
            },
        }
    }

    fn account_other_than(&self, taken: i64) -> i64 {
        match self.row_id(Table::Accounts) {
            id if id == taken => 1 + taken % self.mix.accounts,
            id => id,
        }
    }

    fn up_to(&self, most: i64) -> i64 {
        self.random.within(1..=most as u64) as i64
    }
}
