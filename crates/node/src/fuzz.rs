//! The fuzzer's ways into all that one node sends to another. Each takes any bytes.

use base::codec;
use placement::messages as map;
use protocol::{self as verb, ToShard};
use rpc::Method;
use rpc::fuzz::Bodies;

use crate::founding::{AskStance, Found};

/// Takes a whole frame.
pub fn frame(input: &[u8]) {
    rpc::fuzz::frame(input, bodies_of);
}

/// Takes a method's tag, whether a reply follows rather than a message, and then that body.
pub fn body(mut input: &[u8]) {
    match codec::take(&mut input) {
        Ok((method, false)) => (bodies_of(method).message)(input),
        Ok((method, true)) => (bodies_of(method).reply)(input),
        Err(_) => {}
    }
}

/// Takes a byte that picks a kind of log entry, and then the entry, which Raft carries unread.
pub fn log_entry(input: &[u8]) {
    match input {
        [0, entry @ ..] => multiraft::fuzz::configuration(entry),
        [1, entry @ ..] => shard::fuzz::command(entry),
        [2, entry @ ..] => oracle::fuzz::command(entry),
        [3, entry @ ..] => placement::fuzz::change(entry),
        _ => {}
    }
}

/// The types of every method. There is no wildcard, so that a new method cannot go unfuzzed.
#[expect(clippy::too_many_lines, reason = "it has a line for each method")]
fn bodies_of(method: Method) -> Bodies {
    let bodies = match method {
        Method::BootstrapRecord => Bodies::request::<AskStance>(),
        Method::Found => Bodies::message::<Found>(),
        Method::LayOut => Bodies::request::<map::LayOut>(),
        Method::Join => placement::fuzz::JOIN,
        Method::ForwardedJoin => placement::fuzz::FORWARDED_JOIN,
        Method::Report => Bodies::request::<map::AskReport>(),
        Method::View => placement::fuzz::VIEW,
        Method::Vouch => Bodies::request::<map::Vouch>(),
        Method::Stand => Bodies::request::<map::Stand>(),
        Method::Divide => Bodies::request::<map::Divide>(),
        Method::SetRegions => Bodies::request::<map::SetRegions>(),
        Method::Raft => multiraft::fuzz::RAFT,
        Method::Snapshot => multiraft::fuzz::SNAPSHOT,
        Method::Timestamps => oracle::fuzz::TIMESTAMPS,
        Method::ChangeCatalog => oracle::fuzz::CHANGE_CATALOG,
        Method::LeapCatalog => oracle::fuzz::LEAP_CATALOG,
        Method::LogSpacedDecisions => oracle::fuzz::LOG_SPACED_DECISIONS,
        Method::LogDecisions => oracle::fuzz::LOG_DECISIONS,
        Method::AwaitReceipt => oracle::fuzz::AWAIT_RECEIPT,
        Method::AskDecisions => oracle::fuzz::ASK_DECISIONS,
        Method::SummarizeDecisions => oracle::fuzz::SUMMARIZE_DECISIONS,
        Method::WallClock => oracle::fuzz::WALL_CLOCK,
        Method::Heartbeat => placement::fuzz::HEARTBEAT,
        Method::Waits => Bodies::request::<protocol::deadlock::Waits>(),
        Method::WaitsV8 => Bodies::request::<protocol::deadlock::WaitsV8>(),
        Method::ListWaits => Bodies::request::<protocol::deadlock::ListWaits>(),
        Method::Statistics => Bodies::request::<stats::Topic>(),
        Method::OpenDraws => Bodies::request::<stats::AskOpenDraws>(),
        Method::Traffic => Bodies::request::<stats::AskTraffic>(),
        Method::Inspect => Bodies::request::<ToShard<stats::locks::Inspect>>(),
        Method::Survey => Bodies::request::<ToShard<protocol::Survey>>(),
        Method::Hold => Bodies::request::<protocol::gc::Hold>(),
        Method::LockInquiry => Bodies::request::<coordinator::Inquiry>(),
        Method::Attend => Bodies::request::<coordinator::Attend>(),
        Method::GetSafePoint => shard::fuzz::GET_SAFE_POINT,
        Method::MapNews => placement::fuzz::MAP_NEWS,
        Method::Read => Bodies::request::<ToShard<verb::Read>>(),
        Method::Scan => Bodies::request::<ToShard<verb::Scan>>(),
        Method::Export => Bodies::request::<ToShard<verb::Export>>(),
        Method::MarkFormat => Bodies::request::<map::MarkFormat>(),
        Method::Upgrade => Bodies::request::<map::Upgrade>(),
        Method::Recall => shard::fuzz::RECALL,
        Method::Write => Bodies::request::<ToShard<verb::Write>>(),
        Method::MarkedWrite => Bodies::request::<ToShard<verb::MarkedWrite>>(),
        Method::Load => Bodies::request::<ToShard<verb::Load>>(),
        Method::Rewind => Bodies::request::<ToShard<verb::Rewind>>(),
        Method::Attest => Bodies::request::<ToShard<verb::Attest>>(),
        Method::Prepare => Bodies::request::<ToShard<verb::Prepare>>(),
        Method::Watch => Bodies::request::<ToShard<verb::Watch>>(),
        Method::RenewWatch => Bodies::request::<ToShard<verb::RenewWatch>>(),
        Method::ReadChanges => Bodies::request::<ToShard<verb::changes::ReadChanges>>(),
        Method::ScanNewest => Bodies::request::<ToShard<verb::ScanNewest>>(),
        Method::ReadNewest => Bodies::request::<ToShard<verb::ReadNewest>>(),
        Method::Meet => Bodies::request::<ToShard<verb::Meet>>(),
        Method::Retrace => Bodies::request::<ToShard<verb::Retrace>>(),
        Method::AskFork => Bodies::request::<crate::positions::AskFork>(),
        Method::Finish => Bodies::request::<ToShard<verb::Finishes>>(),
        Method::FinishV7 => Bodies::request::<ToShard<verb::FinishV7>>(),
        Method::KeepAlive => Bodies::request::<ToShard<verb::KeepAlive>>(),
        Method::Fused => Bodies::request::<ToShard<verb::Fused>>(),
        Method::MarkedFused => Bodies::request::<ToShard<verb::MarkedFused>>(),
        Method::Verify => Bodies::request::<ToShard<verb::Verify>>(),
        Method::Parcel => shard::fuzz::PARCEL,
        Method::Inherit => shard::fuzz::INHERIT,
        Method::Muster => shard::fuzz::MUSTER,
        Method::Advance => Bodies::request::<ToShard<verb::Advance>>(),
        Method::Allot => Bodies::request::<ToShard<verb::Allot>>(),
        Method::Precede => Bodies::request::<ToShard<verb::Precede>>(),
        Method::TestLocks => Bodies::request::<ToShard<verb::TestLocks>>(),
        Method::OpenWriters => Bodies::request::<ToShard<verb::OpenWriters>>(),
        Method::Holders => Bodies::request::<ToShard<verb::Holders>>(),
        Method::Relay => Bodies::RELAY,
        Method::Probe => Bodies::PROBE,
        Method::Pulse => multiraft::fuzz::PULSE,
        Method::Reinstatements => Bodies::request::<crate::register::Merge>(),
        Method::Recover => Bodies::request::<map::Recover>(),
        Method::Map => Bodies::request::<map::AskMap>(),
        Method::LatestDraw => oracle::fuzz::LATEST_DRAW,
        Method::LogCarriedDecisions => oracle::fuzz::LOG_CARRIED_DECISIONS,
        Method::IsDiskFilling => oracle::fuzz::IS_DISK_FILLING,
        Method::VoidTickets => oracle::fuzz::VOID_TICKETS,
        Method::Calendar => oracle::fuzz::CALENDAR,
        Method::Overtake => oracle::fuzz::OVERTAKE,
        Method::LeapPast => oracle::fuzz::LEAP_PAST,
        Method::ReadCarried => oracle::fuzz::READ_CARRIED,
        Method::DrawsOfSequence => oracle::fuzz::DRAWS_OF_SEQUENCE,
        Method::Incarnation => Bodies::request::<map::AskIncarnation>(),
        Method::Reincarnate => Bodies::request::<map::Reincarnate>(),
        Method::AskToResolve => Bodies::request::<shard::AskToResolve>(),
        Method::SetAside => Bodies::request::<shard::AskSetAside>(),
        Method::SetAsideDiscards => Bodies::request::<shard::AskSetAsideDiscards>(),
        Method::SetAsideListed => Bodies::request::<shard::NoteListed>(),
        Method::Detain => Bodies::request::<crate::quarantine::Detain>(),
        Method::Histories => Bodies::request::<crate::histories::AskHistories>(),
        Method::Release => Bodies::request::<crate::quarantine::Release>(),
        Method::Discards => Bodies::request::<shard::AskDiscards>(),
        Method::UnconfirmedTimestamps => oracle::fuzz::UNCONFIRMED_TIMESTAMPS,
        Method::Second => oracle::fuzz::SECOND,
    };
    assert_eq!(bodies.method, method, "the type is another method's");
    bodies
}
