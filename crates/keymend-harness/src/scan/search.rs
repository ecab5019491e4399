//! Decides which occurrences of secrets are leaks (P3).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use super::secrets::{Identity, Secret, build_patterns};
use super::sources::{CanaryTarget, Source};
use crate::algebra::ScalarBytes;
use crate::check::{Rule, Violations};

/// The result of a scan. All counts are 0 without `--scan`.
#[derive(Debug, Default, Serialize)]
pub struct ScanSummary {
    pub scanned_bytes: u64,
    pub scanned_bytes_by_kind: BTreeMap<String, u64>,
    /// The secrets of every kind, without their derived forms.
    pub secret_count: usize,
    /// The pairs of a secret and a source that must not contain it.
    pub leak_count: usize,
    /// The pairs of a share and its own holder's memory or unsealed store.
    pub own_share_count: usize,
    /// The pairs of a sub-share or a contribution and its own link or its two ends' memory.
    pub own_link_secret_count: usize,
    /// Triple seeds found on their links and in the memory of their members.
    pub own_seed_count: usize,
    /// Secrets of VOLE halves found in the memory of their own node.
    pub own_vole_secret_count: usize,
    /// Seeds of ECDSA setups found in the memory of nodes.
    pub own_setup_seed_count: usize,
    /// The child keys and their shares, which `secret_count` includes.
    pub derived_secret_count: usize,
    pub planted_count: usize,
    pub planted_found_count: usize,
}

/// Searches `sources` for `secrets`, and reports leaks and canaries that were not found.
///
/// `canary_targets` has the sources in which each canary among `secrets` was planted.
pub fn search_sources(
    secrets: &[Secret],
    canary_targets: &HashMap<ScalarBytes, CanaryTarget>,
    sources: &[Source],
    violations: &mut Violations,
) -> Result<ScanSummary> {
    let patterns = build_patterns(secrets);
    let mut chunks = Vec::new();
    for (index, source) in sources.iter().enumerate() {
        chunks.extend(source.list_chunks()?.map(|offset| (index, offset)));
    }
    let search_chunk = |(index, offset): (usize, u64)| {
        let (bytes, length) = sources[index].read_chunk(offset)?;
        let mut matches = BTreeMap::new();
        patterns.search_bytes(&bytes, |secret, form| {
            _ = matches.insert((index, secret as usize), (offset, form))
        });
        Ok((sources[index].kind, length, matches))
    };
    let mut summary = ScanSummary::default();
    let mut matches = BTreeMap::new();
    for (kind, length, found) in
        chunks.into_par_iter().map(search_chunk).collect::<Result<Vec<_>>>()?
    {
        summary.scanned_bytes += length;
        *summary.scanned_bytes_by_kind.entry(format!("{kind:?}")).or_default() += length;
        matches.extend(found);
    }
    let mut found_canaries = HashSet::<&ScalarBytes>::new();
    for ((index, secret), (offset, form)) in matches {
        let source = &sources[index];
        let Secret { identity, value, .. } = &secrets[secret];
        match (identity.is_allowed_in(source), canary_targets.get(value)) {
            (true, _) => match identity {
                Identity::Key(_) | Identity::Share { .. } => summary.own_share_count += 1,
                Identity::LinkSecret { .. } => summary.own_link_secret_count += 1,
                Identity::TripleSeed(_) => summary.own_seed_count += 1,
                Identity::VoleSecret(_) => summary.own_vole_secret_count += 1,
                Identity::SetupSeed(_) => summary.own_setup_seed_count += 1,
            },
            (false, Some(target)) => {
                found_canaries.extend(target.includes_source(source).then_some(value))
            }
            (false, None) => {
                summary.leak_count += 1;
                let path = source.path.display();
                violations.add_violation(
                    Rule::Leak,
                    format_args!(
                        "{:?} {path} contains {identity}, in {form} form, after offset {offset}",
                        source.kind
                    ),
                );
            }
        }
    }
    for (_, target) in canary_targets.iter().filter(|(value, _)| !found_canaries.contains(value)) {
        violations.add_violation(
            Rule::ScanIncomplete,
            format_args!("a secret planted in {target:?} was not found"),
        );
    }
    Ok(ScanSummary {
        secret_count: secrets.len().saturating_sub(canary_targets.len()),
        planted_count: canary_targets.len(),
        planted_found_count: found_canaries.len(),
        ..summary
    })
}

impl fmt::Display for ScanSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "scan: {:.0} MB, {} secrets, {} leaks, found {} of {} planted secrets",
            self.scanned_bytes as f64 / 1e6,
            self.secret_count,
            self.leak_count,
            self.planted_found_count,
            self.planted_count
        )
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::Curve;
    use keymend_protocol::{KeyId, NodeId};

    use super::*;
    use crate::algebra::get_algebra;
    use crate::scan::secrets::{Canaries, LinkSecretKind};
    use crate::scan::sources::{Owner, SourceKind};

    fn list_rules(
        secrets: &[Secret],
        canary_targets: &HashMap<ScalarBytes, CanaryTarget>,
        (kind, owner): (SourceKind, Option<Owner>),
        content: &[u8],
    ) -> Vec<Rule> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content).unwrap();
        let mut violations = Violations::default();
        let sources = [Source { kind, path: file.path().into(), owner }];
        search_sources(secrets, canary_targets, &sources, &mut violations).unwrap();
        violations.count_by_rule().into_keys().collect()
    }

    /// Returns the indexes of the sources in which `content` is no leak of `secret`.
    fn list_allowed_sources(secret: Secret, content: &[u8]) -> Vec<usize> {
        let build_link = |ends: [u32; 2]| Some(Owner::Link(ends.map(NodeId)));
        let sources = [
            (SourceKind::Memory, Some(Owner::Node(NodeId(7)))),
            (SourceKind::Memory, Some(Owner::Node(NodeId(8)))),
            (SourceKind::UnsealedStore, Some(Owner::Node(NodeId(7)))),
            (SourceKind::PeerMessages, build_link([7, 8])),
            (SourceKind::PeerMessages, build_link([7, 9])),
            (SourceKind::Memory, Some(Owner::Node(NodeId(9)))),
            (SourceKind::ClientMemory, None),
            (SourceKind::Log, None),
        ];
        let secrets = [secret];
        let is_allowed = |index: &usize| {
            !list_rules(&secrets, &HashMap::new(), sources[*index], content).contains(&Rule::Leak)
        };
        (0..sources.len()).filter(is_allowed).collect()
    }

    #[test]
    fn allows_a_share_only_in_its_own_holder_and_a_key_nowhere() {
        let (curve, key_id) = (Some(Curve::Secp256k1), KeyId([1; 40]));
        let key = Secret { identity: Identity::Key(key_id), curve, index: 0, value: [3; 32] };
        assert!(list_allowed_sources(key, &[3; 32]).is_empty());
        let identity = Identity::Share { key_id, number: 1, holder: NodeId(7) };
        let share = Secret { identity, curve, index: 2, value: [4; 32] };
        let weighted = get_algebra(Curve::Secp256k1).list_multiples(2, &[4; 32]).pop().unwrap();
        // The share straddles the boundary between two chunks.
        let content = [&vec![0; (4 << 20) - 16][..], &weighted].concat();
        assert_eq!(list_allowed_sources(share, &content), [0, 2]);
    }

    #[test]
    fn allows_a_contribution_only_on_its_link_and_in_the_memory_of_its_ends() {
        let (kind, link) = (LinkSecretKind::Contribution, [NodeId(7), NodeId(8)]);
        let identity = Identity::LinkSecret { kind, link };
        for curve in Curve::ALL {
            for content in get_algebra(curve).list_multiples(0, &[5; 32]) {
                let secret = Secret { identity, curve: None, index: 0, value: [5; 32] };
                assert_eq!(list_allowed_sources(secret, &content), [0, 1, 3]);
            }
        }
    }

    #[test]
    fn allows_a_seed_only_on_the_links_of_its_owner_and_in_the_memory_of_its_members() {
        for (members, expected) in [([7, 8, 10], &[0, 1, 3][..]), ([6, 7, 9], &[0, 5])] {
            let identity = Identity::TripleSeed(members.map(NodeId));
            let secret = Secret { identity, curve: None, index: 0, value: [0xf5; 32] };
            assert_eq!(list_allowed_sources(secret, &[0xf5; 32]), expected);
        }
    }

    #[test]
    fn allows_a_vole_secret_only_in_the_memory_of_its_node() {
        let (identity, curve) = (Identity::VoleSecret(NodeId(7)), Some(Curve::Secp256k1));
        let secret = Secret { identity, curve, index: 0, value: [6; 32] };
        assert_eq!(list_allowed_sources(secret, &[6; 32]), [0]);
    }

    #[test]
    fn allows_a_setup_seed_only_in_the_memory_of_nodes() {
        let identity = Identity::SetupSeed(NodeId(7));
        let secret = Secret { identity, curve: None, index: 0, value: [0xf7; 32] };
        assert_eq!(list_allowed_sources(secret, &[0xf7; 32]), [0, 1, 5]);
    }

    #[test]
    fn fails_unless_every_canary_is_found_in_its_kind_of_source() {
        let mut canaries = Canaries::default();
        let planted = canaries.generate_canaries(SourceKind::Log);
        let search_lines = |canaries: &Canaries, kind, lines: &[Vec<u8>]| {
            list_rules(&canaries.shares, &canaries.targets, (kind, None), &lines.join(&b'\n'))
        };
        // No frame has made secrets of the planted contribution and sub-share.
        assert_eq!(search_lines(&canaries, SourceKind::Log, &planted), [Rule::ScanIncomplete]);
        canaries.link_values.iter().for_each(|(_, value)| _ = canaries.targets.remove(value));
        assert_eq!(search_lines(&canaries, SourceKind::Log, &planted), []);
        assert_eq!(search_lines(&canaries, SourceKind::Log, &planted[1..]), [Rule::ScanIncomplete]);
        assert_eq!(search_lines(&canaries, SourceKind::File, &planted), [Rule::ScanIncomplete]);
    }

    #[test]
    fn fails_unless_a_canary_is_found_in_the_file_of_its_target() {
        // The name of the searched file starts with `.tmp`.
        for (file_name_prefix, expected) in
            [(".tmp", vec![]), (".ring", vec![Rule::ScanIncomplete])]
        {
            let (mut canaries, kind) = (Canaries::default(), SourceKind::File);
            let letters = canaries.generate_letters(CanaryTarget { kind, file_name_prefix });
            let rules =
                list_rules(&canaries.shares, &canaries.targets, (kind, None), letters.as_bytes());
            assert_eq!(rules, expected);
        }
    }
}
