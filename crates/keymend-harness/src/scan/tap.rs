//! Reads the files of the nodes' plaintext tap. `keymend-node/src/tap.rs` defines their format.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use keymend_crypto::Curve;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::StoredEntry;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::repair::RepairMessage;
use keymend_protocol::sign::five_holder::{DeliveredSeed, FiveHolderMessage};
use keymend_protocol::sign::{SignMessage, VoleMessage};

use super::secrets::{Identity, LinkSecretKind, Secret, WrittenShares};
use super::sources::{Link, Owner, Source, SourceKind};
use crate::algebra::ScalarBytes;

/// The link of the planted contributions and sub-shares. No node has ID 0.
const CANARY_LINK: Link = [NodeId(0); 2];

/// The contributions, sub-shares and triple seeds in the peer frames of a run.
#[derive(Default)]
pub struct LinkSecrets {
    /// Each value with the first link that carried it.
    values: BTreeMap<ScalarBytes, (LinkSecretKind, Link)>,
    triple_seeds: BTreeMap<ScalarBytes, [NodeId; 3]>,
    /// Whether a frame has answered the request for a VOLE.
    pub has_vole_response: bool,
    /// One frame of each kind, with its secret.
    samples: BTreeMap<LinkSecretKind, (Vec<u8>, ScalarBytes)>,
}

impl LinkSecrets {
    /// Adds the secrets in the tap file `path`, and splits it into one source per peer in `directory`.
    pub fn read_frames(
        &mut self,
        path: &Path,
        state: &ClusterState,
        directory: &Path,
    ) -> Result<Vec<Source>> {
        let name = path.file_stem().context("the tap file has no name")?.to_string_lossy();
        let node = parse_node_id(path)?;
        let find_peer = |public_key: &[u8]| {
            let mut incarnations = state.get_incarnations().values();
            let peer = incarnations.find(|incarnation| incarnation.public_key.0 == public_key);
            peer.map(|incarnation| incarnation.node_id)
        };
        let links = fs::read(path.with_extension("links"))?;
        let peers: HashMap<&[u8; 8], NodeId> = list_records(&links)
            .filter_map(<[u8]>::split_first_chunk)
            .filter_map(|(link_id, public_key)| Some((link_id, find_peer(public_key)?)))
            .collect();
        let (mut sources, mut files) = (Vec::new(), HashMap::new());
        for record in list_records(&fs::read(path)?) {
            let (link_id, frame) = record.split_first_chunk().context("expected a link ID")?;
            let peer = *peers.get(link_id).context("the peer of a link is not an incarnation")?;
            let link = [node.min(peer), node.max(peer)];
            self.add_frame(frame, link)?;
            let file = match files.entry(peer) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let path = directory.join(format!("{name}-with-node-{peer}"));
                    let file = BufWriter::new(File::create(&path)?);
                    let kind = SourceKind::PeerMessages;
                    sources.push(Source { kind, path, owner: Some(Owner::Link(link)) });
                    entry.insert(file)
                }
            };
            file.write_all(frame)?;
        }
        files.values_mut().try_for_each(Write::flush)?;
        Ok(sources)
    }

    fn add_frame(&mut self, frame: &[u8], link: Link) -> Result<()> {
        let message = Frame::decode(frame)?.message;
        if let Message::Sign(SignMessage::FiveHolder(FiveHolderMessage::SeedUpdate(update))) =
            &message
        {
            for DeliveredSeed { members: [first, second], seed, .. } in &update.seeds {
                self.triple_seeds.entry(*seed.expose_bytes()).or_insert([link[0], *first, *second]);
            }
        }
        self.has_vole_response |=
            matches!(message, Message::Sign(SignMessage::Vole(VoleMessage::Response { .. })));
        for (kind, value) in list_link_secrets(message) {
            self.values.entry(value).or_insert((kind, link));
            self.samples.entry(kind).or_insert_with(|| (frame.to_vec(), value));
        }
        Ok(())
    }

    /// Returns whether any frame carried a secret of `kind`.
    pub fn has_kind(&self, kind: LinkSecretKind) -> bool {
        self.samples.contains_key(&kind)
    }

    /// Decodes a real frame of `kind` in which `value` replaces the secret.
    pub fn add_canary(&mut self, kind: LinkSecretKind, value: &ScalarBytes) -> Result<()> {
        let (mut frame, secret) = self.samples.get(&kind).cloned().context("no such frame")?;
        let offset = frame.array_windows().position(|window| *window == secret);
        let offset = offset.context("the frame lacks the raw form of its secret")?;
        frame[offset..][..value.len()].copy_from_slice(value);
        self.add_frame(&frame, CANARY_LINK)
    }

    /// Returns every secret, canaries included.
    pub fn list_secrets(&self) -> impl Iterator<Item = Secret> {
        let seeds =
            self.triple_seeds.iter().map(|(value, triple)| (value, Identity::TripleSeed(*triple)));
        let others = self
            .values
            .iter()
            .map(|(value, &(kind, link))| (value, Identity::LinkSecret { kind, link }));
        others.chain(seeds).map(|(value, identity)| Secret {
            identity,
            curve: None,
            index: 0,
            value: *value,
        })
    }
}

fn list_link_secrets(message: Message) -> Vec<(LinkSecretKind, ScalarBytes)> {
    let (kind, secrets) = match message {
        Message::Deal(DealMessage::SubShare { sub_share, .. }) => {
            (LinkSecretKind::SubShare, vec![sub_share])
        }
        Message::Repair(RepairMessage::Response { contribution: Some(contribution), .. }) => {
            (LinkSecretKind::Contribution, vec![contribution.value])
        }
        Message::Repair(RepairMessage::RangeResponse(response)) => {
            let items = response.body.decode_items().into_iter();
            (LinkSecretKind::RangeContribution, items.map(|(_, item)| item.value).collect())
        }
        _ => return Vec::new(),
    };
    secrets.iter().map(|secret| (kind, *secret.expose_bytes())).collect()
}

/// Adds the shares in the tap file `path` to `written`.
pub fn read_written_shares(path: &Path, written: &mut WrittenShares) -> Result<()> {
    for record in list_records(&fs::read(path)?) {
        if let Some(value) = record.get(40..).filter(|value| !value.is_empty()) {
            written.add_entry(&StoredEntry::decode(value)?);
        }
    }
    Ok(())
}

/// Returns the secrets in the tap file `path` of VOLE halves.
pub fn read_vole_secrets(path: &Path) -> Result<Vec<Secret>> {
    let (identity, curve) = (Identity::VoleSecret(parse_node_id(path)?), Some(Curve::Secp256k1));
    list_records(&fs::read(path)?)
        .map(|record| Ok(Secret { identity, curve, index: 0, value: record.try_into()? }))
        .collect()
}

/// Returns the distinct secrets in the tap file `path` of setup seeds.
pub fn read_setup_seeds(path: &Path) -> Result<Vec<Secret>> {
    let (identity, bytes) = (Identity::SetupSeed(parse_node_id(path)?), fs::read(path)?);
    let records: BTreeSet<_> = list_records(&bytes).collect();
    (records.into_iter())
        .map(|record| Ok(Secret { identity, curve: None, index: 0, value: record.try_into()? }))
        .collect()
}

fn parse_node_id(path: &Path) -> Result<NodeId> {
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    Ok(NodeId(name.split('-').nth(1).context("expected node-ID-PID")?.parse()?))
}

/// Returns the records of a tap file, except a last one that SIGKILL has truncated.
fn list_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        bytes = rest;
        Some(record)
    })
}
