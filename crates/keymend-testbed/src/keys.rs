//! The keys of a test load.

use keymend_client::Client;
use keymend_crypto::Scheme;
use keymend_protocol::Namespace;
use keymend_protocol::key::CertifiedRecord;

use crate::TestbedError;

/// The fraction of a custodian's keys in each scheme.
pub const CUSTODY_MIX: [(Scheme, f64); 3] =
    [(Scheme::EcdsaSecp256k1, 0.6), (Scheme::Ed25519, 0.3), (Scheme::Bip340, 0.1)];

/// Divides `count` among schemes in proportion to `fractions`. The parts add up to `count`.
pub fn split_by_fraction(count: usize, fractions: &[(Scheme, f64)]) -> Vec<(Scheme, usize)> {
    let total: f64 = fractions.iter().map(|(_, fraction)| fraction).sum();
    let (mut cumulative, mut assigned) = (0.0, 0);
    let take_part = |(scheme, fraction): &(Scheme, f64)| {
        cumulative += fraction;
        let end = (count as f64 * (cumulative / total)).round() as usize;
        (*scheme, end - std::mem::replace(&mut assigned, end))
    };
    fractions.iter().map(take_part).collect()
}

/// Calls [`Client::create_keys_in_bulk`], and passes each key's record to `handle_key`.
pub async fn create_keys(
    client: &Client,
    namespace: Namespace,
    counts: &[(Scheme, usize)],
    concurrency: usize,
    mut handle_key: impl FnMut(CertifiedRecord),
) -> Result<(), TestbedError> {
    let accept_key = |key: keymend_client::Key| {
        handle_key(key.certified);
        Ok(())
    };
    client.create_keys_in_bulk(namespace, counts, concurrency, accept_key).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_a_count_without_remainder() {
        let get_counts =
            |count| split_by_fraction(count, &CUSTODY_MIX).into_iter().map(|part| part.1);
        assert_eq!(get_counts(60_000).collect::<Vec<_>>(), [36_000, 18_000, 6_000]);
        for count in 0..100 {
            assert_eq!(get_counts(count).sum::<usize>(), count);
        }
    }
}
