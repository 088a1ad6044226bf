//! The Gregorian calendar, run backward without end. SQL's years go far beyond those of `jiff`.

pub(super) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(super) const WEEKDAYS: [&str; 7] = [
    "Sunday",
    "Monday",
    "Tuesday",
    "Wednesday",
    "Thursday",
    "Friday",
    "Saturday",
];

/// The calendar, weekdays and all, repeats after 400 years, which have this many days.
pub(super) const CYCLE_DAYS: i64 = 146_097;
/// The Julian day of 1 January 2000, from which all days here are counted.
pub(super) const JULIAN_2000: i64 = 2_451_545;
/// From 1 January to 1 March 2000. Years that start in March have their leap day last.
const DAYS_TO_MARCH: i64 = 60;

/// A day as people name it. The year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    pub fn new(year: i64, month: i64, day: i64) -> Self {
        Self { year, month, day }
    }

    pub fn from_days(days: i64) -> Self {
        let cycle = (days - DAYS_TO_MARCH).div_euclid(CYCLE_DAYS);
        let day = (days - DAYS_TO_MARCH).rem_euclid(CYCLE_DAYS);
        let year = (day - day / 1460 + day / 36_524 - day / (CYCLE_DAYS - 1)) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let since_march = (5 * day + 2) / 153;
        Self {
            year: 2000 + 400 * cycle + year + i64::from(since_march >= 10),
            month: (since_march + 2) % 12 + 1,
            day: day - (153 * since_march + 2) / 5 + 1,
        }
    }

    pub fn days(self) -> i64 {
        let years = self.year - 2000 - i64::from(self.month <= 2);
        let (cycle, year) = (years.div_euclid(400), years.rem_euclid(400));
        let day = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        cycle * CYCLE_DAYS + 365 * year + year / 4 - year / 100 + day + DAYS_TO_MARCH
    }

    pub fn exists(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.days_in_month()).contains(&self.day)
    }

    pub fn days_in_month(self) -> i64 {
        let is_leap = self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0);
        match self.month {
            2 => 28 + i64::from(is_leap),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// The same day of another month, or that month's last.
    pub fn add_months(self, months: i64) -> Self {
        let months = self.year * 12 + self.month - 1 + months;
        let mut moved = Self::new(months.div_euclid(12), months.rem_euclid(12) + 1, self.day);
        moved.day = moved.day.min(moved.days_in_month());
        moved
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Self::new(self.year, 1, 1).days() + 1
    }

    /// From 0 for Sunday.
    pub fn weekday(self) -> i64 {
        (self.days() + 6).rem_euclid(7)
    }

    /// From 1 for Monday.
    pub fn iso_weekday(self) -> i64 {
        (self.weekday() + 6) % 7 + 1
    }

    /// The ISO year and week: those of this week's Thursday.
    pub fn iso_week(self) -> (i64, i64) {
        let thursday = Self::from_days(self.days() + 4 - self.iso_weekday());
        (thursday.year, (thursday.day_of_year() - 1) / 7 + 1)
    }

    /// The Monday with which an ISO year starts, in days.
    pub fn start_of_iso_year(year: i64) -> i64 {
        let fourth = Self::new(year, 1, 4);
        fourth.days() + 1 - fourth.iso_weekday()
    }
}

/// The year as people count, who have no year 0: -1 is 1 BC.
pub(super) fn without_year_zero(year: i64) -> i64 {
    if year > 0 { year } else { year - 1 }
}

/// Which century or millennium `year` is in. The first starts with the year 1.
pub(super) fn era(year: i64, length: i64) -> i64 {
    without_year_zero((year - 1).div_euclid(length) + 1)
}
