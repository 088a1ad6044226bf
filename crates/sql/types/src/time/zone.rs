//! Time zones. The rules are compiled in, so that all nodes of one version agree.

use std::fmt;
use std::sync::{Arc, LazyLock};

use jiff::tz::{self, AmbiguousOffset, TimeZone, TimeZoneDatabase};

use super::backzone::{self, Era};
use super::calendar::CYCLE_DAYS;
use super::{DAY, Interval, SECOND, Timestamp};
use crate::{SqlError, SqlState, Type, Value, wire};

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// Minutes east of Greenwich, and the abbreviations that have always meant that.
const ABBREVIATIONS: &[(i64, &str)] = &[
    (0, "z utc gmt zulu ut uct wet"),
    (-600, "hst"),
    (-540, "akst"),
    (-480, "akdt pst"),
    (-420, "mst pdt"),
    (-360, "cst mdt"),
    (-300, "act cdt cot est pet"),
    (-240, "amt ast bot edt"),
    (-210, "nst"),
    (-180, "adt brt clst uyt"),
    (-150, "ndt"),
    (-120, "brst"),
    (60, "bst cet met mez wat"),
    (120, "cest eet ist mest mesz sast"),
    (180, "eat eest idt"),
    (240, "msd"),
    (270, "aft"),
    (300, "pkt uzt"),
    (345, "npt"),
    (360, "bdt"),
    (420, "ict"),
    (480, "awst hkt myt pht"),
    (540, "jst kst"),
    (570, "acst"),
    (600, "aest"),
    (630, "acdt"),
    (660, "aedt"),
    (720, "nzst"),
    (780, "nzdt"),
];

/// Seconds east of Greenwich.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Offset(pub i64);

impl Offset {
    pub const UTC: Self = Self(0);

    /// What a clock at this offset shows at `instant`.
    pub fn local(self, instant: Timestamp) -> Timestamp {
        if !instant.is_finite() {
            return instant;
        }
        Timestamp(instant.0.saturating_add(self.0 * SECOND))
    }

    pub fn from_abbreviation(word: &str) -> Option<Self> {
        let has_word = |words: &str| words.split(' ').any(|it| it.eq_ignore_ascii_case(word));
        let (minutes, _) = ABBREVIATIONS.iter().find(|(_, words)| has_word(words))?;
        Some(Self(minutes * 60))
    }

    /// Reads `hours[:minutes[:seconds]]`, with or without a sign.
    fn from_clock(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let mut parts = unsigned.split(':');
        let mut seconds = 0;
        for (limit, part) in [168, 60, 61].into_iter().map(|it| (it, parts.next())) {
            let part = part.map_or(Some(0), |it| it.parse::<u8>().ok())?;
            seconds = seconds * 60 + i64::from(Some(part).filter(|it| *it < limit)?);
        }
        let sign = if text.starts_with('-') { -1 } else { 1 };
        parts.next().is_none().then_some(Self(sign * seconds))
    }

    /// An interval of less than a week, in which a bare number counts seconds.
    fn from_interval_text(text: &str) -> Option<Self> {
        let Value::Interval(east) = wire::parse(Type::Interval, text).ok()? else {
            return None;
        };
        let fits = (east.months, east.days) == (0, 0) && east.micros / (7 * DAY) == 0;
        fits.then_some(Self(east.micros / SECOND))
    }
}

/// `+01`, `+05:30` or `-04:56:02`. The alternate form always has the minutes.
impl Offset {
    /// The zone that always has this offset, in POSIX's notation, which counts hours to the west.
    fn as_posix_zone(self, abbreviation: Option<&str>) -> String {
        let (shown, west) = (self.to_string(), if self.0 < 0 { '+' } else { '-' });
        format!("<{}>{west}{}", abbreviation.unwrap_or(&shown), &shown[1..])
    }
}

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, seconds) = (if self.0 < 0 { '-' } else { '+' }, self.0.abs());
        write!(f, "{sign}{:02}", seconds / 3600)?;
        if seconds % 3600 != 0 || f.alternate() {
            write!(f, ":{:02}", seconds / 60 % 60)?;
        }
        if seconds % 60 != 0 {
            write!(f, ":{:02}", seconds % 60)?;
        }
        Ok(())
    }
}

/// The rules by which some place sets its clocks. It is cheap to clone, and UTC by default.
#[derive(Clone, Debug)]
pub struct Zone(Rules);

#[derive(Clone, Debug)]
enum Rules {
    /// With what its time is called, unless that is UTC or of no interest.
    Fixed(Offset, Option<Arc<str>>),
    /// With the early eras that those rules have wrong.
    Changing(TimeZone, &'static [Era]),
}

impl Default for Zone {
    fn default() -> Self {
        Self::UTC
    }
}

impl Zone {
    pub const UTC: Self = Self::fixed(Offset::UTC);

    pub(super) const fn fixed(offset: Offset) -> Self {
        Self(Rules::Fixed(offset, None))
    }

    /// Those of the IANA database.
    pub fn all() -> impl Iterator<Item = Self> {
        (DATABASE.available()).filter_map(|it| Self::named(it.as_str()).ok())
    }

    pub fn is_utc(&self) -> bool {
        match &self.0 {
            Rules::Fixed(offset, _) => offset.0 == 0,
            Rules::Changing(rules, _) => matches!(rules.iana_name(), Some("UTC" | "Etc/UTC")),
        }
    }

    /// Checks a value for the variable `TimeZone`, which may also be hours east of Greenwich.
    /// Returns the name that `SHOW` gives and [`Zone::named`] takes.
    pub fn canonical_name(setting: &str) -> Option<String> {
        let quoted = setting
            .get(..8)
            .filter(|it| it.eq_ignore_ascii_case("interval"));
        let east = match quoted {
            Some(_) => {
                let text = setting[8..].trim_ascii_start().strip_prefix('\'')?;
                Some(Offset::from_interval_text(text.strip_suffix('\'')?)?)
            }
            None => (setting.parse::<f64>().ok())
                .filter(|hours| hours.abs() < 168.0)
                .map(|hours| Offset((hours * 3600.0) as i64)),
        };
        if let Some(east) = east {
            return Some(east.as_posix_zone(None));
        }
        Self::named(setting).ok()?;
        let known = DATABASE.get(setting).ok();
        let name = known.as_ref().and_then(TimeZone::iana_name);
        Some(name.map_or_else(|| setting.to_ascii_uppercase(), str::to_owned))
    }

    /// A zone of the IANA database, or one in POSIX's notation, where `UTC+3` is west.
    pub fn named(name: &str) -> Result<Self, SqlError> {
        if name == "UTC" {
            return Ok(Self::UTC);
        }
        if let Some(zone) = DATABASE.get(name).ok().filter(|it| !it.is_unknown()) {
            let eras = backzone::eras(zone.iana_name().unwrap_or(name));
            return Ok(Self(Rules::Changing(zone, eras)));
        }
        let (abbreviation, offset) = split_abbreviation(name);
        if let Some(Offset(west)) = Offset::from_clock(offset) {
            return Ok(Self(Rules::Fixed(Offset(-west), Some(abbreviation.into()))));
        }
        // Summer time for which no dates are given has those of the United States.
        let dates = if name.contains(',') {
            ""
        } else {
            ",M3.2.0,M11.1.0"
        };
        let posix = TimeZone::posix(&(name.to_ascii_uppercase() + dates));
        posix
            .map(|zone| Self(Rules::Changing(zone, &[])))
            .map_err(|_| {
                let message = format!("time zone \"{name}\" not recognized");
                SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
            })
    }

    /// A zone as `AT TIME ZONE` names it, which may also be by an abbreviation.
    pub(crate) fn spelled(name: &str) -> Result<Self, SqlError> {
        Offset::from_abbreviation(name).map_or_else(|| Self::named(name), |it| Ok(Self::fixed(it)))
    }

    /// Its name, unless it is a mere offset or rule.
    pub fn iana_name(&self) -> Option<&str> {
        match &self.0 {
            Rules::Fixed(offset, _) => (offset.0 == 0).then_some("UTC"),
            Rules::Changing(zone, ..) => zone.iana_name(),
        }
    }

    /// A value of the variable `TimeZone` that gives this zone, or `None` for UTC.
    pub fn name_unless_utc(&self) -> Option<String> {
        match &self.0 {
            _ if self.is_utc() => None,
            Rules::Fixed(east, abbreviation) => {
                let abbreviation = abbreviation.as_deref().filter(|it| !it.is_empty());
                Some(east.as_posix_zone(abbreviation))
            }
            Rules::Changing(zone, _) => {
                let name = jiff::fmt::temporal::DateTimePrinter::new().time_zone_to_string(zone);
                Some(name.expect("a zone comes from the database or from a POSIX rule"))
            }
        }
    }

    pub(crate) fn from_interval(east: Interval) -> Result<Self, SqlError> {
        if east.months != 0 || east.days != 0 {
            let message = format!("interval time zone \"{east}\" must not include months or days");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(Self::fixed(Offset(east.micros / SECOND)))
    }

    /// What the time here is called at `instant`, such as `CEST`.
    pub(super) fn abbreviation(&self, instant: Timestamp) -> String {
        match &self.0 {
            Rules::Fixed(_, abbreviation) => abbreviation.as_deref().unwrap_or("UTC").to_owned(),
            Rules::Changing(_, eras) if let Some(era) = era_at(eras, instant) => {
                era.abbreviation.to_owned()
            }
            Rules::Changing(zone, _) => {
                let info = zone.to_offset_info(for_jiff(instant.0.into()));
                info.abbreviation().to_owned()
            }
        }
    }

    pub(super) fn offset(&self, instant: Timestamp) -> Offset {
        match &self.0 {
            Rules::Fixed(offset, _) => *offset,
            Rules::Changing(_, eras) if let Some(era) = era_at(eras, instant) => {
                Offset(era.seconds_east)
            }
            Rules::Changing(zone, _) => {
                Offset(zone.to_offset(for_jiff(instant.0.into())).seconds().into())
            }
        }
    }

    /// What clocks here show at `instant`. It may lie some hours outside the range of timestamps.
    pub(crate) fn local(&self, instant: Timestamp) -> Timestamp {
        self.offset(instant).local(instant)
    }

    /// [`Zone::local`], if that is in range.
    pub(crate) fn shown(&self, instant: Timestamp) -> Result<Timestamp, SqlError> {
        instant.add_micros(self.offset(instant).0 * SECOND)
    }

    /// When clocks here show `micros` past midnight on the day `days`. A time that they skip or
    /// repeat is read with the smaller offset, which is that of winter.
    pub(crate) fn instant(&self, days: i64, micros: i64) -> Result<Timestamp, SqlError> {
        let local = i128::from(days) * i128::from(DAY) + i128::from(micros);
        let east = match &self.0 {
            Rules::Fixed(offset, _) => offset.0,
            Rules::Changing(zone, eras) if let Some(era) = era_showing(zone, eras, local) => {
                era.seconds_east
            }
            Rules::Changing(zone, _) => {
                let shown = tz::Offset::UTC.to_datetime(for_jiff(local));
                match zone.to_ambiguous_timestamp(shown).offset() {
                    AmbiguousOffset::Unambiguous { offset }
                    | AmbiguousOffset::Gap { before: offset, .. }
                    | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds().into(),
                }
            }
        };
        Timestamp::new(local - i128::from(east * SECOND))
    }

    /// [`Zone::instant`] for a timestamp, which may be infinite.
    pub(crate) fn instant_of(&self, local: Timestamp) -> Result<Timestamp, SqlError> {
        if !local.is_finite() {
            return Ok(local);
        }
        self.instant(0, local.0)
    }
}

fn era_at(eras: &[Era], instant: Timestamp) -> Option<&Era> {
    let second = for_jiff(instant.0.into()).as_second();
    eras.get(eras.partition_point(|era| era.end <= second))
}

/// The era in which clocks show `local`: the first whose successor has yet to reach that time.
fn era_showing<'e>(zone: &TimeZone, eras: &'e [Era], local: i128) -> Option<&'e Era> {
    let end = jiff::Timestamp::from_second(eras.last()?.end).ok()?;
    let afterwards = i64::from(zone.to_offset(end).seconds());
    let successors = (eras[1..].iter().map(|era| era.seconds_east)).chain([afterwards]);
    let second = for_jiff(local).as_second();
    let mut pairs = eras.iter().zip(successors);
    pairs.find_map(|(era, next)| (second < era.end + next).then_some(era))
}

/// Splits `<+03>-03` or `GMT+3` before the offset.
fn split_abbreviation(name: &str) -> (&str, &str) {
    let quoted = name.strip_prefix('<').and_then(|it| it.split_once('>'));
    let letters = name.bytes().take_while(u8::is_ascii_alphabetic).count();
    quoted.unwrap_or_else(|| name.split_at(letters))
}

/// A moment within `jiff`'s years at which every zone has the offset that it has at `micros`:
/// in the distant past and the distant future, all rules repeat with the calendar.
fn for_jiff(micros: i128) -> jiff::Timestamp {
    let cycle = i128::from(CYCLE_DAYS * DAY);
    let phase = micros.rem_euclid(cycle);
    let near = micros.clamp(phase - 2 * cycle, phase + cycle);
    let seconds = (near as i64 - Timestamp::UNIX_EPOCH.0).div_euclid(SECOND);
    jiff::Timestamp::from_second(seconds).expect("the years 1200 to 2800 are in range")
}
