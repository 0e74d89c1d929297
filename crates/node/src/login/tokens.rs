//! Signed tokens (JWT): whose one is, and making one from a shared secret.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{EncodingKey, Header, Validation};
use serde_json::{Map, Value, json};
use unzoned_cell::request::Identity;

use super::keys::{self, Key};
use crate::NodeConfig;
use crate::security::files::read_key_file;

/// How far the issuer's clock and ours may differ.
const LEEWAY_S: u64 = 30;

/// What a token must say, besides being signed and in date.
#[derive(Clone, Debug, Default)]
pub struct Rules {
    pub issuer: Option<String>,
    /// Any one of them will do.
    pub audiences: Vec<String>,
    pub operator_claim: String,
}

pub struct Tokens {
    keys: Vec<Key>,
    rules: Rules,
}

impl Tokens {
    /// From the texts of a file of secrets, and of one of public keys.
    pub fn new(secrets: Option<&str>, public: Option<&str>, rules: Rules) -> anyhow::Result<Tokens> {
        let mut keys = secrets.map_or(Ok(Vec::new()), keys::secrets)?;
        keys.extend(public.map_or(Ok(Vec::new()), keys::public)?);
        Ok(Tokens { keys, rules })
    }

    /// The error is for the client. It quotes nothing of the token, nor of the node's settings.
    pub fn check(&self, token: &str) -> Result<Identity, String> {
        let header = jsonwebtoken::decode_header(token).map_err(|error| explain(error.kind()))?;
        let validation = self.validation(&header);
        let mut refusal = "this node has no key for the token's `alg` and `kid`".to_owned();
        for key in self.keys.iter().filter(|key| key.fits(&header)) {
            match jsonwebtoken::decode::<Map<String, Value>>(token, &key.material, &validation) {
                Ok(token) => {
                    let account = token.claims.get("sub").and_then(Value::as_str).unwrap_or_default();
                    let operator = token.claims.get(&self.rules.operator_claim) == Some(&Value::Bool(true));
                    return unzoned_gateway::identity(account, operator)
                        .map_err(|rule| format!("the token's `sub` will not do: {rule}"));
                }
                Err(error) if may_pass_with_another_key(error.kind()) => refusal = explain(error.kind()),
                Err(error) => return Err(explain(error.kind())),
            }
        }
        Err(refusal)
    }

    fn validation(&self, header: &Header) -> Validation {
        let mut validation = Validation::new(header.alg);
        (validation.leeway, validation.validate_nbf) = (LEEWAY_S, true);
        let mut required = vec!["exp", "sub"];
        if let Some(issuer) = &self.rules.issuer {
            validation.set_issuer(&[issuer]);
            required.push("iss");
        }
        if !self.rules.audiences.is_empty() {
            validation.set_audience(&self.rules.audiences);
            required.push("aud");
        }
        validation.set_required_spec_claims(&required);
        validation
    }
}

fn may_pass_with_another_key(kind: &ErrorKind) -> bool {
    use ErrorKind::{InvalidEcdsaKey, InvalidEddsaKey, InvalidKeyFormat, InvalidRsaKey, InvalidSignature};
    matches!(kind, InvalidSignature | InvalidEcdsaKey | InvalidEddsaKey | InvalidRsaKey(_) | InvalidKeyFormat)
}

fn explain(kind: &ErrorKind) -> String {
    match kind {
        ErrorKind::InvalidSignature => "the token's signature is wrong".into(),
        ErrorKind::ExpiredSignature => "the token has expired; get a new one".into(),
        ErrorKind::ImmatureSignature => "the token is not valid yet; check the clock of its issuer".into(),
        ErrorKind::InvalidIssuer => "the token's `iss` is not this node's --token-issuer".into(),
        ErrorKind::InvalidAudience => "the token's `aud` is not this node's --token-audience".into(),
        ErrorKind::MissingRequiredClaim(claim) | ErrorKind::InvalidClaimFormat(claim) => {
            format!("the token's `{claim}` is missing, or of the wrong type")
        }
        _ => "the token is not a signed JWT".into(),
    }
}

/// Makes tokens from a shared secret, for tools and for trying things out.
pub struct Signer {
    key: EncodingKey,
    rules: Rules,
}

impl Signer {
    /// Signs with the file's first line.
    pub fn new(
        secret_file: &Path,
        issuer: Option<String>,
        audience: Option<String>,
    ) -> anyhow::Result<Signer> {
        let key = || -> anyhow::Result<EncodingKey> {
            let text = read_key_file(secret_file)?;
            Ok(EncodingKey::from_secret(keys::secret_lines(&text)?[0].as_bytes())?)
        };
        let key = key().with_context(|| format!("cannot use {}", secret_file.display()))?;
        let operator_claim = NodeConfig::default().token_operator_claim;
        Ok(Signer { key, rules: Rules { issuer, audiences: Vec::from_iter(audience), operator_claim } })
    }

    /// For nodes that were given another `--token-operator-claim`.
    pub fn with_operator_claim(mut self, claim: String) -> Signer {
        self.rules.operator_claim = claim;
        self
    }

    pub fn sign(&self, account: &str, operator: bool, lifetime: Duration) -> anyhow::Result<String> {
        unzoned_gateway::identity(account, operator).map_err(|rule| anyhow!(rule))?;
        let Rules { issuer, audiences, operator_claim } = &self.rules;
        let expiry = jsonwebtoken::get_current_timestamp().saturating_add(lifetime.as_secs());
        let claims = [
            ("sub", Some(json!(account))),
            ("exp", Some(json!(expiry))),
            ("iss", issuer.as_ref().map(|issuer| json!(issuer))),
            ("aud", audiences.first().map(|audience| json!(audience))),
            (operator_claim, operator.then_some(json!(true))),
        ];
        let claims =
            Map::from_iter(claims.into_iter().filter_map(|(name, value)| Some((name.into(), value?))));
        Ok(jsonwebtoken::encode(&Header::default(), &claims, &self.key)?)
    }
}

#[cfg(test)]
mod tests;
