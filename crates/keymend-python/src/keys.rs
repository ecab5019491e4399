//! Builds the data classes of `keymend.keys`, and computes what their methods return.

use keymend_client::{RequestId, Scheme, SignArguments, SignatureOutput};
use keymend_crypto::derivation::{self, derive_target};
use keymend_crypto::{Curve, PointBytes, ecdsa};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple, PyType};
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::arguments::{extract_array, extract_path, extract_tweak, parse_text};
use crate::error::reject_input;

/// Becomes a `keymend.Key`.
pub(crate) struct Key(pub(crate) keymend_client::Key);

impl<'py> IntoPyObject<'py> for Key {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        let (record, descriptor) = (&self.0.record, &self.0.record.descriptor);
        let attributes = PyDict::new(py);
        if descriptor.attributes.is_some() {
            attributes.set_item("name", descriptor.get_name().map(ToString::to_string))?;
            attributes.set_item("is_imported", descriptor.is_imported())?;
            attributes.set_item("xpub_position", descriptor.get_xpub_position())?;
        }
        let fields = (
            record.key_id.to_string(),
            descriptor.namespace.as_str(),
            descriptor.scheme.to_string(),
            descriptor.public_key.as_slice(descriptor.scheme.get_curve()),
            descriptor.chain_code,
            record.number,
            PyTuple::new(py, record.holders.map(|node_id| node_id.0))?,
            format_variant(self.0.status),
        );
        CLASS.import(py, "keymend.keys", "Key")?.call(fields, Some(&attributes))
    }
}

/// Becomes a `keymend.Signature`.
pub(crate) struct Signature {
    request_id: RequestId,
    output: SignatureOutput,
    public_key: Vec<u8>,
}

impl Signature {
    /// Derives the public key, so that the interpreter's thread does not have to.
    pub(crate) fn new(
        (request_id, arguments): (RequestId, SignArguments),
        output: SignatureOutput,
    ) -> keymend_client::Result<Self> {
        let SignArguments { derivation_path, tweak, .. } = &arguments;
        let public_key =
            keymend_api::derive_public_key(&output.descriptor, derivation_path, tweak)?;
        Ok(Self { request_id, output, public_key: public_key.0.into() })
    }
}

impl<'py> IntoPyObject<'py> for Signature {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        let Self { request_id, output, public_key } = self;
        let fields = (output.signature, public_key, output.recovery_id, request_id.to_string());
        CLASS.import(py, "keymend.keys", "Signature")?.call1(fields)
    }
}

/// Returns the name that a variant without fields has in the HTTP API.
pub(crate) fn format_variant(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(name)) => name,
        _ => unreachable!("the variant has no fields"),
    }
}

/// Implement `KeyDescriptor.derive_public_key`.
#[pyfunction]
pub(crate) fn derive_public_key(
    descriptor: &Bound<PyAny>,
    derivation_path: &Bound<PyAny>,
    tweak: &Bound<PyAny>,
) -> PyResult<Vec<u8>> {
    let (scheme, point, chain_code) = extract_descriptor(descriptor)?;
    let (path, tweak) = (extract_path(derivation_path)?, extract_tweak(tweak)?);
    let target = derive_target(scheme, &point, &chain_code, &path, &tweak);
    Ok(target.map_err(reject_input)?.get_public_key())
}

/// Implement `KeyDescriptor.export_xpub`.
#[pyfunction]
pub(crate) fn export_xpub(descriptor: &Bound<PyAny>, is_testnet: bool) -> PyResult<String> {
    let (scheme, point, chain_code) = extract_descriptor(descriptor)?;
    if scheme == Scheme::Ed25519 {
        return Err(reject_input("scheme ed25519 has no xpub"));
    }
    let position = extract_array("xpub_position", &descriptor.getattr("xpub_position")?)?;
    let xpub =
        derivation::export_xpub(&point, &chain_code, &position, &[]).map_err(reject_input)?;
    Ok(if is_testnet { convert_to_tpub(&xpub) } else { xpub })
}

fn convert_to_tpub(xpub: &str) -> String {
    const TPUB_VERSION: [u8; 4] = [0x04, 0x35, 0x87, 0xcf];
    let mut bytes = bs58::decode(xpub).into_vec().expect("an xpub is Base58");
    let (payload, checksum) = bytes.split_last_chunk_mut::<4>().expect("an xpub has a checksum");
    payload[..4].copy_from_slice(&TPUB_VERSION);
    checksum.copy_from_slice(&Sha256::digest(Sha256::digest(payload))[..4]);
    bs58::encode(bytes).into_string()
}

/// Return the strict DER encoding of `r || s`.
#[pyfunction]
pub(crate) fn encode_der(signature: &Bound<PyAny>) -> PyResult<Vec<u8>> {
    ecdsa::encode_der(&extract_array("signature", signature)?).map_err(reject_input)
}

fn extract_descriptor(descriptor: &Bound<PyAny>) -> PyResult<(Scheme, PointBytes, [u8; 32])> {
    let scheme: Scheme = parse_text("scheme", &descriptor.getattr("scheme")?)?;
    let name = "group_public_key";
    let point = match scheme.get_curve() {
        Curve::Ed25519 => {
            PointBytes::from_ed25519(&extract_array(name, &descriptor.getattr(name)?)?)
        }
        Curve::Secp256k1 => PointBytes(extract_array(name, &descriptor.getattr(name)?)?),
    };
    Ok((scheme, point, extract_array("chain_code", &descriptor.getattr("chain_code")?)?))
}
