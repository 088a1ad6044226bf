//! Which accounts the traffic falls on.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::random::Random;

const MERCHANT: i64 = 1;
const HOT_ONE_IN: i64 = 100;
const HOT_SHARE: f64 = 0.3;
const MAX_ZIPF_EXPONENT: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Skew {
    /// Each side of a transfer is, 30% of the time, one of the 1% of accounts that are hot.
    Hot,
    /// Account `k` is chosen in proportion to `1 / k^exponent`.
    Zipf { exponent: f64 },
    /// Every transfer pays the same account.
    Merchant,
}

impl Skew {
    pub(super) fn account(self, accounts: i64, random: &mut Random) -> i64 {
        match self {
            Self::Hot if accounts >= HOT_ONE_IN && random.fraction() < HOT_SHARE => {
                HOT_ONE_IN * random.up_to(accounts / HOT_ONE_IN)
            }
            Self::Hot | Self::Merchant => random.up_to(accounts),
            Self::Zipf { exponent } => zipf(accounts, exponent, random),
        }
    }

    /// Two different accounts.
    pub(super) fn payer_and_payee(self, accounts: i64, random: &mut Random) -> (i64, i64) {
        let payee = match self {
            Self::Merchant => MERCHANT,
            Self::Hot | Self::Zipf { .. } => self.account(accounts, random),
        };
        match self.account(accounts, random) {
            payer if payer == payee => (1 + payee % accounts, payee),
            payer => (payer, payee),
        }
    }
}

/// Hörmann and Derflinger's rejection-inversion, which needs no table of the accounts. It uses
/// `libm` so that the machine that verifies a record draws exactly what the load machine drew.
fn zipf(accounts: i64, exponent: f64, random: &mut Random) -> i64 {
    let power = 1.0 - exponent;
    let area_up_to = |x: f64| match power {
        0.0 => libm::log(x),
        _ => libm::expm1(power * libm::log(x)) / power,
    };
    let position_of = |area: f64| match power {
        0.0 => libm::exp(area),
        _ => libm::exp(libm::log1p(power * area) / power),
    };
    let (low, high) = (area_up_to(1.5) - 1.0, area_up_to(accounts as f64 + 0.5));
    loop {
        let area = low + random.fraction() * (high - low);
        let rank = position_of(area).round().clamp(1.0, accounts as f64);
        if area >= area_up_to(rank + 0.5) - libm::pow(rank, -exponent) {
            return rank as i64;
        }
    }
}

impl FromStr for Skew {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let exponent = text.strip_prefix("zipf:").and_then(|it| it.parse().ok());
        match (text, exponent) {
            ("hot", _) => Ok(Self::Hot),
            ("merchant", _) => Ok(Self::Merchant),
            ("zipf", _) => Ok(Self::Zipf { exponent: 0.99 }),
            (_, Some(exponent @ 0.0..=MAX_ZIPF_EXPONENT)) => Ok(Self::Zipf { exponent }),
            _ => Err(format!(
                "expected hot, merchant, zipf, or zipf:EXPONENT from 0 to {MAX_ZIPF_EXPONENT}"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNTS: i64 = 1000;

    fn share(skew: Skew, counts: impl Fn(i64) -> bool) -> f64 {
        let mut random = Random::new(1, 1);
        let draws = (0..200_000).map(|_| skew.account(ACCOUNTS, &mut random));
        draws.filter(|&account| counts(account)).count() as f64 / 200_000.0
    }

    #[test]
    fn one_percent_of_accounts_take_thirty_percent_more_of_the_traffic() {
        assert!((share(Skew::Hot, |account| account % 100 == 0) - 0.307).abs() < 0.005);
    }

    #[test]
    fn zipf_matches_its_definition() {
        for exponent in [0.0, 0.5, 0.99, 1.0, 2.0] {
            let weight = |ranks| (1..=ranks).map(|k| (k as f64).powf(-exponent)).sum::<f64>();
            for ranks in [1, 2, 100] {
                let drawn = share(Skew::Zipf { exponent }, |account| account <= ranks);
                let expected = weight(ranks) / weight(ACCOUNTS);
                assert!((drawn - expected).abs() < 0.005, "{exponent}, {ranks}");
            }
        }
    }

    #[test]
    fn the_merchant_is_always_paid_and_never_pays() {
        let mut random = Random::new(1, 1);
        for _ in 0..100 {
            assert_eq!(Skew::Merchant.payer_and_payee(2, &mut random), (2, 1));
        }
    }
}
