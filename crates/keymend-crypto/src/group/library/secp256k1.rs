//! The curve secp256k1: libsecp256k1 multiplies and decompresses, and `k256` adds and encodes.
//!
//! libsecp256k1 is faster, but it has no identity and no zero scalar, and each of its
//! additions ends with an inversion. See journal/portable-arithmetic.md.

use k256::{
    AffinePoint, ProjectivePoint, Scalar,
    elliptic_curve::{
        BatchNormalize, PrimeField, group::GroupEncoding, ops::LinearCombination,
        point::AffineCoordinates, sec1::ToSec1Point,
    },
};
use secp256k1::{
    Message, PublicKey, SecretKey,
    ecdh::shared_secret_point,
    ecdsa::{RecoverableSignature, RecoveryId},
    ffi,
};
use subtle::ConditionallySelectable;
use zeroize::Zeroizing;

use crate::{
    Error, PointBytes, Result,
    group::{Group, HintedGroup},
    signature::join_halves,
};

/// The curve secp256k1.
pub(crate) struct Secp256k1;

impl Group for Secp256k1 {
    type Scalar = Scalar;
    type Point = ProjectivePoint;

    fn decode_points(encodings: &[PointBytes]) -> Result<Vec<ProjectivePoint>> {
        let decode = |encoding: &PointBytes| PublicKey::from_byte_array_compressed(encoding.0).ok();
        let points = encodings.iter().map(|encoding| decode(encoding).map(import_point));
        points.collect::<Option<_>>().ok_or(Error::InvalidPoint)
    }

    fn encode_points(points: &[ProjectivePoint]) -> Vec<PointBytes> {
        ProjectivePoint::batch_normalize(points).iter().map(encode_affine).collect()
    }

    fn encode_points_vartime(points: &[ProjectivePoint]) -> Vec<PointBytes> {
        ProjectivePoint::batch_normalize_vartime(points).iter().map(encode_affine).collect()
    }

    fn is_identity(point: &ProjectivePoint) -> bool {
        *point == ProjectivePoint::IDENTITY
    }

    fn multiply_generator(scalar: &Scalar) -> ProjectivePoint {
        multiply_secret(scalar, ProjectivePoint::IDENTITY, |secret| {
            import_point(derive_public_key(secret))
        })
    }

    /// libsecp256k1 returns affine points, so this needs no further inversion.
    fn encode_generator_multiples(scalars: &[Scalar]) -> Vec<PointBytes> {
        let multiply = |secret: &SecretKey| derive_public_key(secret).serialize();
        scalars
            .iter()
            .map(|scalar| PointBytes(multiply_secret(scalar, [0; 33], multiply)))
            .collect()
    }

    fn multiply_points(terms: &[(Scalar, ProjectivePoint)]) -> Vec<ProjectivePoint> {
        let points: Vec<_> = terms.iter().map(|(_, point)| *point).collect();
        let points = ProjectivePoint::batch_normalize_vartime(points.as_slice());
        (terms.iter().zip(&points))
            .map(|((scalar, _), point)| {
                export_point(point).map_or(ProjectivePoint::IDENTITY, |point| {
                    multiply_key_secret(
                        scalar,
                        &point,
                        ProjectivePoint::IDENTITY,
                        import_coordinates,
                    )
                })
            })
            .collect()
    }

    fn combine_vartime(terms: &[(Scalar, ProjectivePoint)]) -> ProjectivePoint {
        if let [(scalar, point)] = terms {
            let [point] = ProjectivePoint::batch_normalize_vartime(&[*point]);
            let product = export_point(&point).and_then(|key| multiply_key_vartime(scalar, key));
            return product.map_or(ProjectivePoint::IDENTITY, import_point);
        }
        let terms: Vec<_> = terms.iter().map(|&(scalar, point)| (point, scalar)).collect();
        ProjectivePoint::lincomb_vartime(terms.as_slice())
    }

    fn combine_with_generator_vartime(
        generator_scalar: &Scalar,
        scalar: &Scalar,
        point: &ProjectivePoint,
    ) -> ProjectivePoint {
        combine_by_recovery(generator_scalar, scalar, &Self::encode_point_vartime(point))
            .map_or_else(
                || {
                    Self::multiply_generator(generator_scalar)
                        + Self::combine_vartime(&[(*scalar, *point)])
                },
                import_point,
            )
    }
}

impl HintedGroup for Secp256k1 {
    fn encode_generator_multiple_with_y(scalar: &Scalar) -> (PointBytes, [u8; 32]) {
        let multiply = |secret: &SecretKey| derive_public_key(secret).serialize_uncompressed();
        let bytes = multiply_secret(scalar, [0; 65], multiply);
        let mut encoding = *bytes.first_chunk().expect("an encoding is shorter");
        encoding[0] = bytes[0] >> 1 | bytes[64] & 1;
        (PointBytes(encoding), *bytes.last_chunk().expect("a coordinate is shorter"))
    }

    fn decode_point_with_y(encoding: &PointBytes, y: &[u8; 32]) -> Option<ProjectivePoint> {
        let [prefix, x @ ..] = encoding.0;
        let point = AffinePoint::from_coordinates(&x.into(), y.into()).into_option()?;
        (prefix == 2 | y[31] & 1).then(|| point.into())
    }
}

fn encode_affine(point: &AffinePoint) -> PointBytes {
    PointBytes(point.to_bytes().into())
}

/// Returns `None` for the identity.
fn export_point(point: &AffinePoint) -> Option<PublicKey> {
    PublicKey::from_slice(point.to_sec1_point(false).as_bytes()).ok()
}

fn import_point(point: PublicKey) -> ProjectivePoint {
    import_coordinates(&point.serialize_uncompressed()[1..])
}

/// `coordinates` holds `x` and `y` of a point from libsecp256k1, as 32 big-endian bytes each.
fn import_coordinates(coordinates: &[u8]) -> ProjectivePoint {
    let (halves, _) = coordinates.as_chunks::<32>();
    let point = AffinePoint::from_coordinates(&halves[0].into(), &halves[1].into());
    point.expect("libsecp256k1 returns points on the curve").into()
}

/// Returns `scalar·key` in constant time. `import` takes `x` and `y`, as 32 big-endian bytes each.
pub(in crate::group) fn multiply_key_secret<P: ConditionallySelectable>(
    scalar: &Scalar,
    key: &PublicKey,
    identity: P,
    import: fn(&[u8]) -> P,
) -> P {
    multiply_secret(scalar, identity, |secret| {
        import(&*Zeroizing::new(shared_secret_point(key, secret)))
    })
}

/// Returns `scalar·key`, or `None` if it is the identity.
pub(in crate::group) fn multiply_key_vartime(scalar: &Scalar, key: PublicKey) -> Option<PublicKey> {
    let factor = secp256k1::Scalar::from_be_bytes(scalar.to_bytes().into());
    key.mul_tweak(&factor.expect("a scalar is less than the group order")).ok()
}

/// Returns `generator_scalar·G + scalar·point` with shared doublings, in variable time.
///
/// libsecp256k1 exports that only as the recovery of an ECDSA key, which is `(s·R - m·G) / r` for the
/// point `R` whose `x` is `r`. The result is `None` if the sum or the second term is the identity, or
/// `x` is not a nonzero scalar.
pub(in crate::group) fn combine_by_recovery(
    generator_scalar: &Scalar,
    scalar: &Scalar,
    point: &PointBytes,
) -> Option<PublicKey> {
    let [prefix, x @ ..] = point.0;
    let r = Scalar::from_repr(x.into()).into_option()?;
    let signature = join_halves(&r.to_bytes().into(), &(r * scalar).to_bytes().into());
    let recovery_id = if prefix == 3 { RecoveryId::One } else { RecoveryId::Zero };
    let digest = Message::from_digest((-r * generator_scalar).to_bytes().into());
    RecoverableSignature::from_compact(&signature, recovery_id).ok()?.recover_ecdsa(digest).ok()
}

/// Returns `multiply(scalar)`, or `identity` if `scalar` is zero, without a branch on `scalar`.
fn multiply_secret<T: ConditionallySelectable>(
    scalar: &Scalar,
    identity: T,
    multiply: impl FnOnce(&SecretKey) -> T,
) -> T {
    let is_zero = scalar.is_zero();
    let nonzero = Zeroizing::new(Scalar::conditional_select(scalar, &Scalar::ONE, is_zero));
    let mut secret = SecretKey::from_secret_bytes(nonzero.to_bytes().into())
        .expect("the scalar is nonzero and less than the group order");
    let product = multiply(&secret);
    secret.non_secure_erase();
    T::conditional_select(&product, &identity, is_zero)
}

/// Returns `secret·G` in constant time.
///
/// `PublicKey::from_secret_key` also renews the context's blinding against power analysis, which
/// costs a second multiplication. No back end of this crate blinds its scalars.
#[expect(unsafe_code)]
fn derive_public_key(secret: &SecretKey) -> PublicKey {
    let create_key = |context: std::ptr::NonNull<ffi::Context>| {
        // SAFETY: `context` is this thread's signing context, and `secret` has 32 bytes. The call
        // initializes `key` if it returns 1, and `key` is not used otherwise.
        unsafe {
            let mut key = ffi::PublicKey::new();
            let secret = secret.as_secret_bytes().as_ptr();
            let status = ffi::secp256k1_ec_pubkey_create(context.as_ptr(), &raw mut key, secret);
            (status == 1).then(|| key.into())
        }
    };
    secp256k1::with_raw_global_context(create_key, None).expect("a SecretKey is in range")
}
