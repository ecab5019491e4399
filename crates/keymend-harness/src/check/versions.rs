//! What responses say about keys and their versions.

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;

use super::{Rule, Violations};
use crate::algebra::get_algebra;
use crate::history::{History, Interval, Key, KeyIndex, Outcome};
use crate::scenario::Operation;

/// Checks that no response changes a key, and that each confirmed refresh renews all 5 shares.
pub fn check_versions(history: &History, violations: &mut Violations) {
    let keys = &history.keys;
    if keys.iter().map(|key| key.public_key).collect::<HashSet<_>>().len() < keys.len() {
        violations.add_violation(Rule::WrongKey, "two creations returned the same public key");
    }
    let mut refreshes = HashMap::<KeyIndex, Vec<(Interval, &Key)>>::new();
    for request in &history.requests {
        for item in &request.items {
            let (Outcome::Key(returned), Some(index)) = (&item.outcome, item.key) else { continue };
            let key = &keys[index];
            if (returned.id, returned.scheme, returned.public_key, returned.chain_code)
                != (key.id, item.scheme, key.public_key, key.chain_code)
            {
                violations.add_violation(
                    Rule::WrongKey,
                    format_args!(
                        "{} of key {} returned another ID, scheme, public key or chain code",
                        request.operation, key.id
                    ),
                );
            } else if request.operation == Operation::RefreshKey {
                refreshes.entry(index).or_default().push((request.interval, returned));
            }
        }
    }
    let problems: Vec<_> = refreshes
        .par_iter()
        .flat_map_iter(|(index, refreshes)| list_stale_refreshes(&keys[*index], refreshes))
        .collect();
    problems.into_iter().for_each(|problem| violations.add_violation(Rule::StaleRefresh, problem));
}

/// Compares each refresh with the highest version that was confirmed before it was sent.
///
/// Shares differ exactly if their public keys do, so this also covers versions erased during the run.
fn list_stale_refreshes(created: &Key, refreshes: &[(Interval, &Key)]) -> Vec<String> {
    let derive_shares =
        |key: &Key| get_algebra(key.scheme.get_curve()).derive_public_shares(&key.commitments);
    let find_problem = |(interval, refreshed): &(Interval, &Key)| {
        let earlier = refreshes.iter().filter(|(other, _)| other.end_ms < interval.start_ms);
        let previous =
            earlier.map(|(_, key)| *key).chain([created]).max_by_key(|key| key.version)?;
        let has_new_shares = derive_shares(previous)
            .zip(derive_shares(refreshed))
            .is_some_and(|(old, new)| new.iter().all(|share| !old.contains(share)));
        let problem = match (refreshed.version > previous.version, has_new_shares) {
            (true, true) => return None,
            (false, _) => "is not higher than",
            (true, false) => "keeps a share of",
        };
        Some(format!(
            "version {} of key {}, from the refresh scheduled at {:.0} ms, {problem} version {}",
            refreshed.version.number, created.id, interval.start_ms, previous.version.number
        ))
    };
    refreshes.iter().filter_map(find_problem).collect()
}
