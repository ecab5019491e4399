//! Reads or copies the stores of all nodes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Result;
use keymend_protocol::NodeId;
use keymend_testbed::LocalCluster;
use rayon::prelude::*;

use super::disk::replace_directory;
use crate::image::StoreImage;

/// Copies the data directory of every node into `copy_directory`. The nodes must be idle.
pub fn copy_stores(cluster: &LocalCluster, copy_directory: &Path) -> Result<()> {
    fs::create_dir_all(copy_directory)?;
    cluster.get_node_ids().into_par_iter().try_for_each(|node| {
        let source = cluster.get_node_files(node)?.get_data_directory();
        replace_directory(&source, &copy_directory.join(node.to_string()))
    })
}

/// Reads the store of every node that has a data directory, or a copy in `copy_directory`.
pub fn read_images(
    cluster: &LocalCluster,
    copy_directory: Option<&Path>,
    taken_ms: f64,
) -> Result<BTreeMap<NodeId, StoreImage>> {
    let read_image = |node: NodeId| {
        let files = cluster.get_node_files(node)?;
        let path = copy_directory
            .map_or_else(|| files.get_data_directory(), |copies| copies.join(node.to_string()));
        path.exists()
            .then(|| {
                Ok((node, StoreImage::read_directory(&path, &files.read_sealing_key()?, taken_ms)?))
            })
            .transpose()
    };
    cluster.get_node_ids().into_par_iter().filter_map(|node| read_image(node).transpose()).collect()
}
