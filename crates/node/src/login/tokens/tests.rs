//! Tokens that must get in, and the known ways of forging one.

use jsonwebtoken::Algorithm;
use jsonwebtoken::jwk::Jwk;
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384, PKCS_ED25519};

use super::*;

const SECRET: &str = "0123456789abcdef0123456789abcdef";
/// Signed by OpenSSL, with a key that was then thrown away.
const RSA_KEY: &str = include_str!("rsa.pem");
const RSA_TOKEN: &str = include_str!("rsa.jwt");

fn tokens(secrets: Option<&str>, public: Option<&str>) -> Tokens {
    let rules = Rules {
        issuer: Some("us".into()),
        audiences: vec!["app".into(), "game".into()],
        operator_claim: "op".into(),
    };
    Tokens::new(secrets, public, rules).unwrap()
}

/// Good claims but for `changes`, in which `null` takes one out.
fn sign(header: &Header, key: &EncodingKey, changes: Value) -> String {
    let good = json!({"sub": "ann", "exp": 4_000_000_000u64, "iss": "us", "aud": ["shop", "game"]});
    let mut claims = good.as_object().unwrap().clone();
    claims.extend(changes.as_object().unwrap().clone());
    claims.retain(|_, value| !value.is_null());
    jsonwebtoken::encode(header, &claims, key).unwrap()
}

fn with_secret(secret: &str, changes: Value) -> String {
    sign(&Header::default(), &EncodingKey::from_secret(secret.as_bytes()).unwrap(), changes)
}

fn pair(algorithm: Algorithm) -> (EncodingKey, String) {
    let (kind, read): (_, fn(&[u8]) -> _) = match algorithm {
        Algorithm::ES256 => (&PKCS_ECDSA_P256_SHA256, EncodingKey::from_ec_pem),
        Algorithm::ES384 => (&PKCS_ECDSA_P384_SHA384, EncodingKey::from_ec_pem),
        _ => (&PKCS_ED25519, EncodingKey::from_ed_pem),
    };
    let pair = KeyPair::generate_for(kind).unwrap();
    (read(pair.serialize_pem().as_bytes()).unwrap(), pair.public_key_pem())
}

#[test]
fn only_a_claim_that_is_exactly_true_makes_an_operator() {
    let check = |op| tokens(Some(SECRET), None).check(&with_secret(SECRET, json!({"op": op}))).unwrap();
    assert_eq!(check(json!(true)), Identity { account: "operator#ann".into(), operator: true });
    assert!([json!(null), json!(false), json!("true"), json!(1)].into_iter().all(|op| !check(op).operator));
}

#[test]
fn each_claim_that_is_wrong_is_named() {
    for (changes, named) in [
        (json!({"exp": 1}), "expired"),
        (json!({"exp": null}), "`exp`"),
        (json!({"exp": "4000000000"}), "`exp`"),
        (json!({"nbf": 4_000_000_000u64}), "not valid yet"),
        (json!({"nbf": "4000000000"}), "`nbf`"),
        (json!({"iss": "them"}), "`iss`"),
        (json!({"iss": null}), "`iss`"),
        (json!({"aud": "shop"}), "`aud`"),
        (json!({"aud": null}), "`aud`"),
        (json!({"sub": 17}), "`sub`"),
        (json!({"sub": "~minted"}), "`sub`"),
    ] {
        let refusal = tokens(Some(SECRET), None).check(&with_secret(SECRET, changes.clone())).unwrap_err();
        assert!(refusal.contains(named), "{changes}: {refusal}");
    }
}

#[test]
fn any_of_the_audiences_will_do() {
    let passes = |aud| tokens(Some(SECRET), None).check(&with_secret(SECRET, json!({"aud": aud}))).is_ok();
    assert_eq!(["app", "game", "app,game"].map(passes), [true, true, false]);
}

#[test]
fn a_token_for_somebody_else_is_refused_by_a_node_that_names_no_audience() {
    let tokens = Tokens::new(Some(SECRET), None, Rules::default()).unwrap();
    assert!(tokens.check(&with_secret(SECRET, json!({}))).unwrap_err().contains("`aud`"));
}

#[test]
fn any_of_the_secrets_will_do_and_no_other() {
    let tokens = tokens(Some(&format!("{}\n{SECRET}\n", SECRET.to_uppercase())), None);
    assert!(tokens.check(&with_secret(SECRET, json!({}))).is_ok());
    assert!(tokens.check(&with_secret(&"x".repeat(32), json!({}))).unwrap_err().contains("signature"));
}

#[test]
fn public_keys_of_each_kind_can_share_a_pem_file() {
    let pairs = [Algorithm::ES256, Algorithm::ES384, Algorithm::EdDSA].map(|it| (it, pair(it)));
    let file = pairs.iter().fold(RSA_KEY.to_owned(), |file, (_, (_, public))| file + public);
    let tokens = tokens(None, Some(&file));
    assert_eq!(tokens.check(RSA_TOKEN.trim()).unwrap().account, "auth0|17");
    for (algorithm, (key, _)) in pairs {
        assert!(tokens.check(&sign(&Header::new(algorithm), &key, json!({}))).is_ok());
        assert!(tokens.check(&sign(&Header::new(algorithm), &pair(algorithm).0, json!({}))).is_err());
    }
}

#[test]
fn a_key_set_is_searched_by_id_and_its_other_keys_are_passed_over() {
    let keys = ["old", "new", "enc"].map(|id| (id, pair(Algorithm::ES256).0));
    let mut set = Vec::from_iter(keys.iter().map(|(id, key)| {
        let mut jwk = json!(Jwk::from_encoding_key(key, Algorithm::ES256).unwrap());
        (jwk["kid"], jwk["use"]) = (json!(id), json!(if *id == "enc" { "enc" } else { "sig" }));
        jwk
    }));
    set.extend([json!({"kty": "OKP", "crv": "Ed25519", "x": "AAAA"}), json!({"kty": "oct", "k": "c2hvcnQ"})]);
    let tokens = tokens(None, Some(&json!({"keys": set}).to_string()));
    let passes = |(id, key): (Option<&str>, usize)| {
        let header = Header { kid: id.map(Into::into), ..Header::new(Algorithm::ES256) };
        tokens.check(&sign(&header, &keys[key].1, json!({}))).is_ok()
    };
    let tries = [(Some("new"), 1), (None, 1), (Some("old"), 1), (Some("enc"), 2)];
    assert_eq!(tries.map(passes), [true, true, false, false]);
    assert!(tokens.check(&with_secret("short", json!({}))).is_err());
}

#[test]
fn a_token_cannot_choose_how_it_is_checked() {
    let tokens = tokens(Some(SECRET), Some(RSA_KEY));
    assert!(tokens.check(&with_secret(RSA_KEY, json!({}))).is_err());

    let good = with_secret(SECRET, json!({}));
    let [header, claims, _] = good.split('.').collect::<Vec<_>>()[..] else { unreachable!() };
    // The first is {"alg":"none"}.
    assert!(
        ["eyJhbGciOiJub25lIn0", header].iter().all(|it| tokens.check(&format!("{it}.{claims}.")).is_err())
    );

    let (own, _) = pair(Algorithm::ES256);
    let jwk = Jwk::from_encoding_key(&own, Algorithm::ES256).ok();
    assert!(tokens.check(&sign(&Header { jwk, ..Header::new(Algorithm::ES256) }, &own, json!({}))).is_err());
}

#[test]
fn files_that_would_be_unsafe_are_refused_with_advice() {
    let private = KeyPair::generate().unwrap().serialize_pem();
    for (secrets, public, advice) in [
        (Some("hunter2"), None, "openssl rand"),
        (Some(""), None, "openssl rand"),
        (Some(RSA_KEY), None, "--token-keys-file"),
        (None, Some(&private[..]), "-pubout"),
        (None, Some(SECRET), "PEM or JWKS"),
    ] {
        let refusal = Tokens::new(secrets, public, Rules::default()).err().unwrap().to_string();
        assert!(refusal.contains(advice), "{refusal}");
    }
}

#[test]
fn a_pem_key_that_is_one_bit_short_or_of_another_curve_is_refused() {
    for key in [include_str!("rsa-2047.pem"), include_str!("secp256k1.pem")] {
        let refusal = Tokens::new(None, Some(key), Rules::default()).err().expect("it is taken").to_string();
        assert!(refusal.contains("2,048 bits or more, P-256"), "{refusal}");
    }
}

#[test]
fn a_key_set_has_no_use_for_a_key_that_is_short_or_off_its_curve_or_not_for_verifying() {
    let counts = |jwk: &Value| keys::public(&json!({"keys": [jwk]}).to_string()).is_ok();
    let encode = |bytes: &[u8]| base64::Engine::encode(&base64::prelude::BASE64_URL_SAFE_NO_PAD, bytes);
    let rsa = |top: &[u8]| json!({"kty": "RSA", "e": "AQAB", "n": encode(&[top, &[0xff; 255]].concat())});
    assert_eq!([rsa(&[0x80]), rsa(&[0x7f]), rsa(&[0, 0x7f])].each_ref().map(counts), [true, false, false]);

    let with = |field: &str, value: Value| {
        let mut jwk = json!(Jwk::from_encoding_key(&pair(Algorithm::ES256).0, Algorithm::ES256).unwrap());
        jwk[field] = value;
        counts(&jwk)
    };
    assert!(with("key_ops", json!(["verify"])));
    assert!(!with("key_ops", json!(["encrypt"])));
    assert!(!with("y", json!(encode(&[1; 32]))));
}
