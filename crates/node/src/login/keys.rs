//! The keys that tokens are checked with.
//!
//! Each key is tied to its algorithms when it is read. A token's header only picks among keys, so it can never
//! have a public key used as a shared secret.

use anyhow::{Context, bail, ensure};
use jsonwebtoken::jwk::{JwkSet, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind, Header};
use rsa::BoxedUint;
use rsa::pkcs1::DecodeRsaPublicKey;
use rsa::traits::PublicKeyParts;

use crate::security::files;

const MIN_RSA_BITS: u32 = 2048;
/// A token that names no key is tried against all, so this bounds what a forgery costs.
const MAX_KEYS: usize = 16;

pub struct Key {
    pub material: DecodingKey,
    id: Option<String>,
    algorithms: Vec<Algorithm>,
}

impl Key {
    pub fn fits(&self, header: &Header) -> bool {
        self.algorithms.contains(&header.alg)
            && (self.id.is_none() || header.kid.is_none() || self.id == header.kid)
    }

    fn public(material: DecodingKey) -> anyhow::Result<Key> {
        let is_long = |modulus: &[u8]| BoxedUint::from_be_slice_vartime(modulus).bit_width() >= MIN_RSA_BITS;
        let bytes = material.try_get_as_bytes().unwrap_or_default();
        let algorithms = match (material.family(), material.kind()) {
            (_, DecodingKeyKind::RsaModulusExponent { n, .. }) if is_long(n) => {
                AlgorithmFamily::Rsa.algorithms()
            }
            (AlgorithmFamily::Rsa, _)
                if rsa::PublicKey::from_pkcs1_der(bytes).is_ok_and(|key| is_long(&key.n_bytes())) =>
            {
                AlgorithmFamily::Rsa.algorithms()
            }
            (AlgorithmFamily::Ec, _) if p256::PublicKey::from_sec1_bytes(bytes).is_ok() => {
                &[Algorithm::ES256]
            }
            (AlgorithmFamily::Ec, _) if p384::PublicKey::from_sec1_bytes(bytes).is_ok() => {
                &[Algorithm::ES384]
            }
            (AlgorithmFamily::Ed, _) if bytes.len() == 32 => &[Algorithm::EdDSA],
            _ => bail!("a public key must be RSA of 2,048 bits or more, P-256, P-384 or Ed25519"),
        };
        Ok(Key { algorithms: algorithms.to_vec(), material, id: None })
    }
}

/// One secret on each line.
pub fn secret_lines(text: &str) -> anyhow::Result<Vec<&str>> {
    ensure!(!text.contains("-----BEGIN"), "that is a key, not a shared secret: pass it as --token-keys-file");
    files::secrets(text, MAX_KEYS)
}

pub fn secrets(text: &str) -> anyhow::Result<Vec<Key>> {
    let key = |line: &str| {
        let algorithms = AlgorithmFamily::Hmac.algorithms().to_vec();
        Ok(Key { material: DecodingKey::from_secret(line.as_bytes())?, id: None, algorithms })
    };
    secret_lines(text)?.into_iter().map(key).collect()
}

/// A JWKS document, or any number of PEM blocks.
pub fn public(text: &str) -> anyhow::Result<Vec<Key>> {
    let keys = if text.trim_start().starts_with('{') { from_jwks(text)? } else { from_pem(text)? };
    ensure!(
        (1..=MAX_KEYS).contains(&keys.len()),
        "a file of keys holds 1 to {MAX_KEYS} public keys for signatures, as PEM or JWKS, and this has {}",
        keys.len()
    );
    Ok(keys)
}

fn from_pem(text: &str) -> anyhow::Result<Vec<Key>> {
    let key = |(at, _)| {
        let block: &str = &text[at..];
        ensure!(
            block.starts_with("-----BEGIN PUBLIC KEY-----")
                || block.starts_with("-----BEGIN RSA PUBLIC KEY-----"),
            "a node needs only public keys: take one from a private key with `openssl pkey -pubout`, or from a \
             certificate with `openssl x509 -pubkey -noout`"
        );
        let material = DecodingKey::from_rsa_pem(block.as_bytes())
            .or_else(|_| DecodingKey::from_ec_pem(block.as_bytes()))
            .or_else(|_| DecodingKey::from_ed_pem(block.as_bytes()));
        Key::public(material.context("a PEM block is not an RSA, P-256, P-384 or Ed25519 public key")?)
    };
    text.match_indices("-----BEGIN").map(key).collect()
}

/// Providers also publish keys for other purposes, and of other kinds. Those are passed over.
fn from_jwks(text: &str) -> anyhow::Result<Vec<Key>> {
    let set: JwkSet = serde_json::from_str(text).context("it is not a JWKS document")?;
    let usable = set.keys.into_iter().filter_map(|jwk| {
        let mut key = Key::public(DecodingKey::from_jwk(&jwk).ok()?).ok()?;
        if let Some(only) = jwk.common.key_algorithm {
            key.algorithms.retain(|&algorithm| only == algorithm.into());
        }
        key.id = jwk.common.key_id;
        let signs = matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature))
            && jwk.common.key_operations.is_none_or(|uses| {
                uses.iter().any(|it| matches!(it, KeyOperations::Verify | KeyOperations::Sign))
            });
        (signs && !key.algorithms.is_empty()).then_some(key)
    });
    Ok(usable.collect())
}
