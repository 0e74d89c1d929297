# Keys were judged by their length in bytes

Found by an AI model that tested the system and had not written it.

RSA keys of 1,952 to 2,047 bits logged players in, since their encoding was measured. A secp256k1 key passed for P-256, and then hid a good key after it. `key_ops` was ignored.

The modulus's bits are now counted, a point must lie on P-256 or P-384, and a JWKS key that lists its operations must be one for signatures. A key that cannot be used sends the check on to the next. A node whose PEM file has such a key now refuses to start.

`a_pem_key_that_is_one_bit_short_or_of_another_curve_is_refused` and `a_key_set_has_no_use_for_a_key_that_is_short_or_off_its_curve_or_not_for_verifying` failed before.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester started the old build and the new one with each of 24 files of keys, and logged in. RSA keys of 2,048 to 5,120 bits, P-256, P-384 and Ed25519 still worked. A key of 2,047 bits, a Brainpool key, and keys whose `key_ops` were empty or for wrapping were refused, and a mislabelled key no longer hid a good one. No sound key that the old build took was refused.
