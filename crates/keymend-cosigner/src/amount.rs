//! Decimal amounts, as integers of an asset's smallest unit.

use alloy_primitives::U256;
use anyhow::{Context, Result, ensure};
use keymend_api::quote_value;

/// Parses `250000`, `250_000` or `2.5`. It never rounds.
pub(crate) fn parse_amount(text: &str, decimals: u8) -> Result<U256> {
    let (digits, decimals) = (text.trim().replace('_', ""), usize::from(decimals));
    let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
    ensure!(
        !whole.is_empty() && whole.bytes().chain(fraction.bytes()).all(|c| c.is_ascii_digit()),
        "{} is not an amount such as \"250000\" or \"2.5\", without a unit or a comma",
        quote_value(text)
    );
    let fraction = fraction.trim_end_matches('0');
    ensure!(fraction.len() <= decimals, "{} has more than {decimals} decimals", quote_value(text));
    U256::from_str_radix(&format!("{whole}{fraction:0<decimals$}"), 10)
        .ok()
        .with_context(|| format!("{} exceeds 2^256 of the smallest unit", quote_value(text)))
}

/// Formats `amount` without trailing zeros.
pub(crate) fn format_amount(amount: U256, decimals: u8) -> String {
    let digits = format!("{:0>1$}", amount.to_string(), usize::from(decimals) + 1);
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
    format!("{whole}.{}", fraction.trim_end_matches('0')).trim_end_matches('.').into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_exact_amounts() {
        for (text, decimals, units, expected) in [
            ("2.5", 6, 2_500_000, "2.5"),
            (" 250_000 ", 0, 250_000, "250000"),
            ("0.000001000", 6, 1, "0.000001"),
            ("0", 18, 0, "0"),
            ("100", 2, 10_000, "100"),
        ] {
            assert_eq!(parse_amount(text, decimals).unwrap(), U256::from(units));
            assert_eq!(format_amount(U256::from(units), decimals), expected);
        }
        for text in ["", "-1", "1,5", "1e3", "0x10", "1.2.3", "0.0000001", "1 ETH", &"9".repeat(78)]
        {
            assert!(parse_amount(text, 6).is_err(), "{text}");
        }
    }
}
